# A command's own exit soon after a signal is excused

This is what is left of [own-death-after-signal-is-excused](own-death-after-signal-is-excused.md), which has who found it, the cause and the attempts.
The test is `reproducers/open/own-exit-soon-after-a-signal-is-excused.sh`.

**Why it stays.** No rule on what a guest does can end it. Two programs handle `HUP` by setting a flag, and finish a sleep. One then exits with 129
whatever the flag is, which is the bug's case. The other does so only if the flag is set, which is a shutdown, and is what a shell does with a `trap` and a
command in the foreground. On Linux, `strace` gave the same calls for both, from before the signal to the exit. Only a second run without the fault tells
them apart.

**Not taken.** Failing both, or calling both `incomplete`, would do that to every JVM and script that shuts down on a signal, which the manual excuses.
A shorter time, or one for `TERM` and `INT` alone, only moves the line: a JVM also shuts down on `HUP`.
