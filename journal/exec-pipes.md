# Real pipes for `exec`, and output that outlasts its command

## The problem

A command's streams were a channel's ends that passed for pipes, and each call that they lacked was a bug. The wait for its children was a timer in the kernel, with
a case for freezes and a copy of the exit code in the agent. Every way in which that wait could end gave exit code 0 and no word. Four bugs were open, and five had been mended there.

## The design

- The kernel gives the command three pipes, and tasks pump them with the code that pumps a port. It reports the exit, and ends the channel once both outputs have ended. It keeps no time.
- At the exit the channel gets a second window of credit. Otherwise the command's own last 96 KiB could wait in the member for a slow caller, and a pause or a kill would lose them.
- In the agent, any end of a channel that comes after the exit and is not the end of output is a *cut*, with a reason. One function decides that, so no cause can be silent.
- `node/linger.rs` decides when to give up. The controller passes on the exit and the cut as messages 7 and 8, or tells a caller that has not asked for them on standard error.

## Where the wait lives

These were weighed on paper, and only the last was built.

| place | against it |
|---|---|
| each client, as with SSH | Programs on the earlier protocol start daemons and expect an end, so the farm needs the rule anyway. A client has only real time, and a crowded host would then cut a `tee`. |
| the controller | Its word to stop would queue behind input that the command does not read. It cannot just hang up, since the exit code must wait for the check of the members' files. |
| the kernel, as before | A paused cluster has no timers. |
| the agent, beside the socket | It must ask its part for the clock, every 50 ms of the wait. |

## How long it waits

Nothing tells `tac` from `yes &`, so there must be a bound in bytes as well as in time. Counting only the time in which the children are not blocked fails: `yes` would write gigabytes in its 2 s.
The bound rose from 4 to 32 MiB, which a caller that reads 2 MB/s takes 17 s to reach. More would make `yes &` look like a hang to that caller.

A cut could have given exit code 3. But most cuts are of a daemon with nothing to say, and the manual promises that the code stands. So it is told, and is no failure.

## Wrong guesses

- An [earlier note](bugs/exec-drops-output-that-goes-through-tee.md) feared that pipes would lose the order between the two outputs. The kernel's tasks run before the writer's next call, so the order holds while the caller keeps up. A test shows it.
- A plain pipe would kill, with `SIGPIPE`, a daemon that logs after `exec` has returned. The imitation gave only `EPIPE`, and programs rely on that, so these pipes do not signal.

## The cost

Three runs each, of an optimized debug build of this design and the release build of 4f9a60a0, on shared cores. So only large differences would show.

| | before | after |
|---|---|---|
| 500 MB of output | 15.0 to 17.2 s | 11.8 to 13.0 s |
| 200 MB of input | 0.48 to 0.53 s | 0.54 to 0.56 s |
| `yes &`, with a caller that keeps up (one run) | 2.1 s | 2.3 s |

Why output is ten times slower than input, in both, was not looked into.

## Credit both ways was not built

Credit from the caller would keep the controller's socket from filling, so that pings could replace the lifelines and the reading of `/proc/net/tcp`. Neither could be deleted, though:

- The manual promises that a caller may stop reading for any time. A process that is stopped, or in a debugger, answers no ping, while its kernel does answer TCP's probes. It would lose its command.
- The manual tells other programs to use lifelines, and they would still need them beside an optional subprotocol.

So it would add a third mechanism and remove none.
