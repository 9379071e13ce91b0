# A node that shuts down in order

**Problem.** A `shutdown` sent `TERM` to every process at once. containerd saw its shims die, and killed their containers. No hook ran, and no pod had its grace.

**Who goes first.** The kernel has to leave the other processes alone for a while.

| way | why not |
|---|---|
| Only the command gets `TERM`, always | Every episode whose command is a shell above a server would change its meaning. |
| A key of the member | It changes the stored episode and the agent's messages, for something that only the program knows. |
| Take `reboot(CAD_OFF)` or a subreaper for an init | That is a guess about programs that do so for other reasons. |
| A write to `/run/lockstep/shutdown-first` | Chosen. Any supervisor can say it, and it forks and replays as other kernel state does. |

**Who stops the pods.** The node's program could call the runtime, run the hooks and keep the periods. That is a second kubelet, and tests would be testing it. The kubelet has all this, behind
systemd's logind: it takes a lock over D-Bus, and waits for `PrepareForShutdown`. So the program answers `Hello`, `AddMatch`, one property and `Inhibit` on a socket of its own, with zbus and no bus daemon.

A kubelet's `shutdownGracePeriod` caps each pod's own. It is set to two days, so that only the fault's `grace` is a bound, and there is one thing to set.

Pods end as `Failed` or `Succeeded`, as on any node that has this feature on. kind has it off.
