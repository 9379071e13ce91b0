# `reboot` in a guest needs `-f`

- **Found by:** The author of `reboot(2)`, a model.
- **Cause:** Without that flag the command asks the init system, and a member's process 1 is the kernel's own. systemd's command says so. BusyBox's only sends `TERM`, `USR1` or `USR2` to process 1.
- **Considered:** To take those signals as BusyBox's init does. But systemd and SysV's init do not go down at them, and an orphan that signals its parent would then stop its machine. To go by the sender's name would miss `busybox reboot`. Neither was built.
- **Instead:** With `guest_faults`, a member can ask for its own `reboot` or `shutdown`.
