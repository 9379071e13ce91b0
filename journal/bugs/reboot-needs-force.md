# `reboot` in a guest needed `-f`

- **Found by:** The author of `reboot(2)`, a model.
- **How it showed:** systemd's `reboot` failed. BusyBox's did nothing and exited with 0, so a test of a reboot could pass with none.
- **Cause:** Without that flag the command asks the init system, and a member's process 1 is the kernel's own. BusyBox's only sends it `TERM`, `USR1` or `USR2`.
- **Fix:** `machine/init.rs` answers as an init would, with the shutdown that the faults use.
  systemd's commands fall back to `/dev/initctl`, which members now have. BusyBox's signals are obeyed if the sender's command line names the command that sends that signal.
  A Compose service runs as with `init: true`, so there a signal to process 1 goes to the command. That also mends `kill 1` in a health check, which did nothing.

| option | why not |
|---|---|
| obey those signals from anyone | systemd does not, and an orphan that signals its parent would stop its machine. |
| obey all but orphans | `(sleep 5; reboot) &` is one, and the command's own parent is process 1. |
| go by the sender's `comm` | It misses `busybox reboot`. The command line has both forms. |

These were argued, and not built.

- **Test:** `shutdowns::a_member_goes_down_cleanly_when_a_command_asks_its_init` and `a_containers_init_passes_signals_on_to_the_command`. Debian 12's `reboot`, `halt`, `poweroff` and `shutdown -r now` were run once, outside the tests.
- **Cost:** None.
- **Left:** `systemctl reboot` fails, and says why. So will a systemd that has dropped the fallback, which was not run.
