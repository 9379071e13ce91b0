# When a failure ends the episode

**Problem.** Three kinds of run passed that should not have: a verdict member's exit of 1 was erased by a later restart, a server's
crash was only a notice, and a sweep of 200 passed though its verdict came before any fault. The rules are now a table in
`docs/episodes.md`. These were the choices in it. They were argued and tested, and nothing here was measured.

- **End at once, or wait for the other verdict members?** Waiting keeps their output whole. But they often wait on the one that failed,
  so the run went on to its limit and then blamed the wrong member. It ends at once. A cluster with no verdict member is the exception,
  since a caller started it to look at it.
- **News that the end overtakes.** Parts agree only at stops, so a server can fail just before the verdict member exits while the
  cluster hears of the exit first. A last round of messages would close that gap, at a cost to every episode. Instead each part keeps
  its own earliest failure and puts it in its record if it came no later than the last verdict member's exit. Merging records takes the
  gravest outcome. A failure after that exit does not count, or a server that dies of its client's goodbye would fail the run.
- **Does `may_crash` excuse a verdict member?** No. That would bring back the erased failure under another name.
- **What a command leaves running.** A machine would keep a daemon that its command had started. They are killed, as before and as in
  a container, so that an ended server refuses connections. A caller's `exec` is spared.

**Found on the way.** The check that an interrupt keeps the output failed once, and then passed 14 times. `timeout` signals its child and
then its process group, and the second signal meant "leave at once". With two signals 0.5 ms apart, 0 runs of 10 kept their output.
Signals within half a second now count as one, and 10 of 10 do.
