# Root in a container could not run an episode

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** With Docker's default capabilities and the manual's two options, every run failed at "making mount and network namespaces".
- **Cause:** User 0 was taken to have `CAP_SYS_ADMIN`, so the warden made no user namespace first.
- **Fix:** Without that capability, or those to change its ids, root goes the way of an ordinary user.
- **Test:** `farm_setup::a_root_with_dockers_capabilities_runs_an_episode_that_reads_its_private_files`. It uses `setpriv`; Docker was not run.
- **Cost:** Its guests are user 0 with no capabilities. They can read root's files among the system folders that they are lent, and Linux exempts them from `RLIMIT_NPROC`. The guest kernel's own limit on threads still holds. The manual advises `--user` for programs that are not trusted.
- **Rejected:** To map user 65534 too and run guests as that. Only `CAP_SYS_ADMIN` can make an id-mapped mount, so they could not read a file of mode 600 in their own image. To change only the real user id would keep the limit, but by a reading of Linux's rules the guest's `exec` under `no_new_privs` would then take that for its effective id too. Neither was built.
