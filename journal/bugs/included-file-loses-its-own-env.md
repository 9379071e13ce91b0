# An included file lost its own `.env`

**Found by** a model that tested Compose files, images and volumes. `environment: [FSYNC]` was unset.

**Cause.** Bare names were looked up only in the top project.

**Fix.** They are filled in as the included project is loaded. The first guess was that all of such a service's environment uses that project's variables. Compose 5.5 does so only for a list, not for a mapping, and an `env_file` sees them only through that list. We follow it.

**Test.** `drawn_projects_mean_what_they_mean_to_docker_compose`.

**Cost.** None known.
