# kubeadm 1.33 refused a guest in its preflight check

- **Found by:** A tester that tried an upgrade from 1.33 to 1.34, which was a model.
- **How it showed:** `ERROR SystemVerification`, for `CONFIG_CGROUP_CPUACCT`, `CONFIG_CGROUP_DEVICE` and `CONFIG_CGROUP_FREEZER`.
- **Cause:** `/proc/config.gz` had been written against 1.34, which asks for those three only under version 1 of control groups. Earlier ones always do.
- **Fix:** It lists them. Guests have all three features in version 2's form: `cpu.stat`, device filters and `cgroup.freeze`.
- **The kind:** Every option that `kubernetes/system-validators` has required in its whole history is now listed. The preflight check was also run with nine releases of kubeadm from 1.17 to 1.33.
- **Test:** `the_configuration_has_what_any_kubeadm_requires`, in the kernel's `machine_files.rs`.
