# A command's own exit soon after a `TERM` is excused

This is what is left of [own-exit-soon-after-a-signal-is-excused](own-exit-soon-after-a-signal-is-excused.md), which has the attempts, and why it stays.
It is now [a stated rule](../signals-to-checkers.md). `an_exit_is_a_signals_doing_for_just_the_stated_time` tests its boundary, at 89 and 91 s.

## A fourth attempt

Another model built the rule for `HUP` for these signals too, with Kubernetes's 30 s of grace in place of 2 s, and ran each of these once. All pass without it.

| the command gets `TERM`, and exits with 143 | with the rule |
|---|---|
| the bug's case, 55 s later | `incomplete` |
| the same, 20 s later | pass, wrongly |
| a Python worker that sets a flag, and finishes its `sleep(60)` | `incomplete`, though sound |
| `trap 'exit 143' TERM` around a loop of `sleep 60` | `incomplete`, though sound |
| an event loop that drains for 45 s | `incomplete`, though sound |
| the same with a timer each second; a handler that takes 60 s | pass |

It would have turned the script green, left the bug within 30 s, and taken the pass from three of five sound programs. It was reverted.

[The rule for a code that a shell drops](driver-that-dies-of-a-term-under-wait-passes.md) does not reach this bug. There a check after the death is evidence, and here nothing follows the exit.
