# `cp` and `results` missed a waiting service's mounts

- **Found by:** A tester of cb97e6c0, a model. No release had it.
- **How it showed:** A copy of a shared folder lacked the service's own mounts in it until the service had started, though `exec` saw them.
- **Cause:** The places of those mounts are in a table that a walk looks in. The code that collects a folder had a lookup of its own.
- **Fix:** Both use one lookup.
- **Test:** `compose::declared::a_waiting_services_results_have_its_own_mounts_in_a_shared_volume`.
