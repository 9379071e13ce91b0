# Crash loops

## The problem

A restart policy hides a service's errors, so something must tell a client that waits for its server from a service that will never run. At 0ff946fc a run found that out by experiment:
it went on past its verdict with its faults undone, and pytest did so for up to five minutes. Blame went by the lengths of runs.

The experiment ran in another world than the test's. [The tests were gone](bugs/service-that-needs-the-tests-fails-after-their-pass.md), [later faults came](bugs/pytest-runs-into-later-planned-faults.md),
or [a fixture was stopping things](bugs/teardown-inside-a-hold-is-judged-despite-remove.md). Each exception brought another, and [a slow loop still passed](bugs/slow-crash-loop-passes-beside-a-standing-fault.md). Six bugs were open.

## The rule

A run ends at its verdict, and is no pass if a service is looping then. [The manual](../docs/reference/outcomes.md#crash-loops) has the numbers. `services/crash_loop.rs` is a pure function of runs and faults,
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

A service is not looping while it is in a run that is twice as long as its last two, and a recurring run of over a minute keeps it from failing. A loop that has had only two errors by a verdict member's exit passes. That is the stated rule, and no threshold could avoid it: the same two errors begin a sound client's start.

## What a tester found

The tester was a model that wrote none of the rule. It ran the same files on 0ff946fc and on 35bcea9b.

| trial | 0ff946fc | the rule as first built | now |
|---|---|---|---|
| a sweep of 12 over a server whose stale lock keeps it from starting after a `kill`, beside a verdict service | 6 fail | exit 0, "6 missed a fault" | 6 fail |
| a search of the same file | 1 failure, in branch 1 | none in 215 branches, exit 0 | 1 failure |
| a server that always exits after 1 to 32 s, drawn, in 12 runs of 5 minutes | 12 fail | 3 pass, 4 `incomplete` | 12 fail |
| a server that always exits after 12 s, while another service is relaunched every 10 s | fail | pass | fail |

**[A loop after a drawn fault is tried](bugs/search-misses-a-crash-loop-beside-a-verdict-service.md).** The rule has the user declare what a fault does to a client, but nobody can declare that of a draw. Three answers were weighed:

- `untried`, as first built, loses the commonest finding of a search of power losses.
- `incomplete` makes a sweep exit with 1 for each sound client whose server is down at the verdict, and a search still neither shrinks nor reports the real loop.
- Undoing the faults and waiting tells the two apart. It brings back a part of 0ff946fc's experiment, in `services/trial.rs`, but only for the services that have had three errors in a row.
  None of the six scripts gets there. What else the run owed is fixed at the verdict, which replaces 0ff946fc's guess at which members were booted late.

The third was chosen. Its cost was [a false failure](bugs/drawn-loop-of-a-service-that-needs-the-tests-fails.md) that 0ff946fc had too. Stored episodes of format 4 take the same path for any late error, so their failures stay failures.

**[Errors that faults excuse are tried too](bugs/crash-loop-among-frequent-faults-passes.md).** To count them would make a run `incomplete` for each sound client that exits once at each of three outages. To wait tells those apart as well.

**[A short run forgives no errors](bugs/crash-loop-with-uneven-runs-passes.md).** The drawn timelines had only loops whose runs differ by less than a factor of two, which is just what the rule catches.

These held: a loop during set-up, a frozen or stopped looper, shutdowns of dependants that are killed, frozen or on other hosts, `stop_signal: SIGKILL`, `init: true`, a stopped first process, and `setup_wait` beside a member that is off.
A typed file cannot say `version = 4`: the key is refused, and only the heading of a `branch.toml` gives a format.

## What a wait can prove

The wait after the verdict runs in a world with no tests. If the service recovers there, it is sound or [it crashes only on their requests](bugs/loop-under-the-tests-load-passes.md). If it does not, it is broken or it needs the tests, and 59f76a03 called both a `fail`.

| option, weighed on paper | verdict |
|---|---|
| Watch whether it asks for a verdict member | A guess. It may need them through a proxy, a volume, or their silence. |
| Never fail by the wait | A search would neither shrink nor report a stale lock, its commonest finding. |
| Fail only a service whose last three errors before the verdict had no drawn fault to explain them | Chosen. By the rule that service is no pass anyway, and a stale lock meets it within a second of its restart. |

Any other service that does not recover is `incomplete`, and not `untried`: a search that had seen only such loops would exit with 0.
In a sweep of 24 over a stale lock, with two kills or partitions in each, 11 failures became 6 and 5 `incomplete`. A search of 6 s still found and shrank it.
What is left is a service that needs the tests, and that errs three times after its fault is undone and just before the verdict. That is rightly no pass, but it is called a `fail`.

pytest cannot wait at all, so it counts the errors that faults would excuse. Its cost is that a client which exits at each of three faults must be given time to recover, or `may_crash`.
A run had a like hole: its wait ended after a minute, so a loop of 100 s with a fault in each run passed. The wait now lasts until that row has ended too.

## The timelines against 0ff946fc's rule

As a throw-away mutation, `Row` was given the rule of 0ff946fc's `recovery.rs`, with its default `limit`. A service that it would still have waited for counted as looping, which favours it.
`no_steady_loop_is_sound_however_slow_it_is_and_whatever_came_before` failed at its sixth timeline: twelve errors in a row, each after about an hour beside a standing fault, were sound.
The test of runs that never last a minute passed, as 0ff946fc did catch those.
