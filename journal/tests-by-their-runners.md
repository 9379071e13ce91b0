# Tests are listed and counted as their runners do

Testers, which were models, found ten ways in which `--each` ran other tests than the runner would, or miscounted them.
The rule is now: **`--each` runs each test that the runner would run, once, or refuses. A skip is no pass and owes no
fault, and each episode needs a test that ran.**

## A skip is an outcome

A skip was a `pass` with a flag, as `untried` once was, and each reader had to remember the flag. Only the command's
summary and JUnit did.

| where `skipped` could be decided | result |
|---|---|
| In each shard's verdict | Only the test's shard hears of the skip, and any other may owe a fault. Recordings hold the shards' verdicts, so old ones would have differed. Not built. |
| In `Record::merge` | Built. It is the one place that sees all shards, and no recording changes. |

A skip replaces `pass`, `untried`, and an `incomplete` for a missed fault or a missing check. It replaces no failure,
time-out, cancel or loss.

A batch keeps a bitmap of the episodes that have run a test, and one name for each episode that has only skips so far.
The new word in stored verdicts makes the store's format 8. Old reports with the flag read as `skipped`. Old batches keep
their counts, since their verdicts never had the flag.
