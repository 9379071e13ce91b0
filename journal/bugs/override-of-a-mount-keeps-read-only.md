# An override of a mount kept the old `:ro`

**Found by** a model that tested Compose files, images and volumes. A tmpfs over a bind was refused, too.

**Cause.** Two mounts merged as any two mappings.

**Fix.** In [the table of keys](../compose-keys.md) a mount replaces the one with its target. `extra_hosts`, `env_file` and `post_start` got their rules there too.

**Test.** `drawn_projects_mean_what_they_mean_to_docker_compose`.

**Cost.** None known.
