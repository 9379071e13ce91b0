# Crash loops

## The problem

A restart policy hides a service's errors, so something must tell a client that waits for its server from a service that will never run. At 0ff946fc a run found that out by experiment:
it went on past its verdict with its faults undone, and pytest did so for up to five minutes. Blame went by the lengths of runs.

The experiment ran in another world than the test's. [The tests were gone](bugs/service-that-needs-the-tests-fails-after-their-pass.md), [later faults came](bugs/pytest-runs-into-later-planned-faults.md),
or [a fixture was stopping things](bugs/teardown-inside-a-hold-is-judged-despite-remove.md). Each exception brought another, and [a slow loop still passed](bugs/slow-crash-loop-passes-beside-a-standing-fault.md). Six bugs were open.

## The rule

A run ends at its verdict, and is no pass if a service is looping then. [The manual](../docs/compose.md#crash-loops) has the numbers. `services/crash_loop.rs` is a pure function of runs and faults,
with a table and 10,000 drawn timelines: no steady loop is sound, and no service fails for errors that came under faults.

The cost is that a client which keeps exiting beside a server that was left down needs `may_crash`. It makes the same run as a real loop beside an unrelated fault, so only the user can say which it is.

## Choices within it

- **A held run does not last.** Read to the letter, a `freeze` of one second would have ended any quick loop. Time counts only from when the member's last stop ended.
- **Set-up is no calm.** A client may exit for minutes while its database starts, so only errors after set-up lead to `fail`.
  The first version asked only whether set-up was complete. An episode with a time as its `fork_at` and no `duration` never completes it, so its loops could never fail, as a new test showed. Now only an episode that waits for a set-up has one.
- **The end of a `duration` still waits a minute after any error.** To wait only for a loop would pass a service that a late fault has spoilt, and that has had time for one error. Searches would lose those findings.
  One error does not lengthen that wait, or a single error after half of the `limit` would time the run out.
- **A stored episode of format 4 goes on if a loop is all that it owes.** A plain waiver would have turned its stored failures into passes, and none would have taken the pass from its sound clients. It costs one condition and no state.
  A slow loop with fewer than three errors by the verdict failed at 0ff946fc, and now passes in any format.

## What it cannot see

A loop that a drawn fault causes shortly before a verdict member's exit is `untried`, so a sweep whose other branches pass still exits with 0. A `duration` finds it.

A loop whose every run meets the beginning or end of some fault has no error that counts. Nor is a service looping while it is in a run that is twice as long as its last two, however often that recurs.
