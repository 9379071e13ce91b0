# A command's own exit soon after a signal is excused

This is what is left of [own-death-after-signal-is-excused](own-death-after-signal-is-excused.md), which has who found it, the cause and the attempts.
The test is `reproducers/open/own-exit-soon-after-a-signal-is-excused.sh`.
