# A run has a set of failures

## The problem

Failed tests were kept in a map by their short names, and commands took a run's first failure. Testers, which were models, showed a dozen ways in which one failure hid another.

## Choices

| question | options | chosen, and why |
|---|---|---|
| Where does a package or file go? | Into `test`, or beside it | Beside it, as `suite`. Programs that read `test` keep working |
| How is Go read? | More exceptions in the shared reader, or one of its own | Its own, with an entry for each run of a test |
| Is a parent with a log line and a failed subtest a cause? | `t.Log` and `t.Error` print alike | Yes. It may split one cause, and cannot hide one |
| Which of two new lines is the one that moved? | The nearer, or neither | Neither. Both are new for one night |
| When is a farewell left out of a signature? | Always, or only if it says nothing or follows a fatal line | The second. `error: timed out ... lost a write, exiting` must keep its end |
| What of stored fingerprints? | Let every failure be new once, or make them again | Batches store the rule's number, and older ones are added up again from their verdicts, once for each leader |

## Wrong guesses

- Naming a Python driver's own line seemed enough for failed commands. But most drivers run them all through one helper, so quoted words now stay for every exception but `KeyError` and assertions.
- Packages seemed to follow one another in `go test -json`. Real output of Go 1.26 mixed them, and a `log.Fatal` got another package's log line as its cause. `python/tests/test_runners.py` found that, and a pytest parameter with ` - ` in it that was cut.
- A finding's folder seemed to have its search's id in its report. The test of its counts then failed 3 times of 10: a second search that finds the very same run keeps the folder. `finding.json` has the right id.

## What is left

- All timeouts of one member are one cause. Its last line would tell some apart, but a hang's last line is as often a random retry, and a shrink must meet the same signature again.
- With a JUnit file and a runner whose text is not known, a plain last line after the tests is no cause. An exception is.
- A search keeps one run of each group.
