# Root in a container could not run an episode

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** With Docker's default capabilities and the manual's two options, every run failed at "making mount and network namespaces".
- **Cause:** User 0 was taken to have `CAP_SYS_ADMIN`, so the warden made no user namespace first.
- **Fix:** Without that capability, root's warden first enters a user namespace of its own.
- **Test:** `farm_setup::a_root_with_dockers_capabilities_runs_an_episode_that_reads_its_private_files`. It uses `setpriv`; Docker was not run.
- **Undone:** The first fix, f8a9b9c1, sent such a root the way of an ordinary user, which [left its guests as user 0](guests-of-a-containers-root-were-root.md).
