# A command's own exit soon after a `TERM` is excused

This is what is left of [own-exit-soon-after-a-signal-is-excused](own-exit-soon-after-a-signal-is-excused.md), which has the attempts, and why it stays.
The test is `reproducers/open/own-exit-soon-after-a-term-is-excused.sh`.
