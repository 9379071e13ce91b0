# An override of a tmpfs or a secret mounted both

**Found by** a model that reviewed the code. `check` showed two mounts at one target.

**Cause.** Lists were appended.

**Fix.** In [the table of keys](../compose-keys.md) these lists are keyed by target.

**Test.** `drawn_projects_mean_what_they_mean_to_docker_compose`.

**Cost.** A target in both `tmpfs` and `volumes` is refused.
