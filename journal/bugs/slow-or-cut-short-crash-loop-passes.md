# A crash loop that is slow or cut short passes

This is what is left of [loop-of-panics-passes-a-search](loop-of-panics-passes-a-search.md). A model found it, with ten healthy set-ups and ten looping ones. All the healthy ones passed, and so did these:

| the service | why it passes |
|---|---|
| exits with 2 every 70 s, 16 times in 20 minutes | Each run of a minute counts as a recovery. |
| exits at every start for 90 s, and then a verdict member ends | Only the end of `duration` waits for a recovery. |
| does the same, and is then killed for good | One that a fault has stopped is not waited for. |

**Considered, and not built.** To count exits with no fault near them, however long each run was, would catch the first. The others need the run to go on past its verdict, or to boot a member that the file has left off.

## The fix

| the service | now |
|---|---|
| exits every 70 s | It must run for twice its second longest run that ended in an error with no fault near. So from its second error on, it never recovers. |
| is cut short by the verdict | The run goes on, with its faults undone, until the service has recovered or has failed. Faults and starts are still judged by the verdict's time. |
| is killed for good | It is waited for too, so the undoing boots it. |

Not taken, by argument:

| option | why not |
|---|---|
| `incomplete` if a service is failing at the verdict | A client that exits until its server is up is usual, and so is a test of under a minute. |
| A recovery does not reset the two minutes | One error at the start and one after half an hour would be a loop. |
| Twice the longest such run | One error after half an hour would run into the limit. |

**Test.** `compose::ledger::a_crash_loop_is_no_pass_however_slow_it_is_and_whatever_cuts_it_short`.

**Cost.** A run whose service had an error in the minute before the verdict lasts up to three minutes of cluster time longer, and [some failures in that time](run-past-its-verdict-fails-a-sound-system.md) count. A loop that shows only one error in the whole run still passes.
