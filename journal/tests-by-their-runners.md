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

Without `--each`, a run of `go test`, `cargo test` or pytest is `skipped` if its runner skips some tests and passes none.

## pytest collects everything

A fork used to make all other modules empty. That was quick, and changed what arguments and plugins chose. Now each fork
collects what the user asked for, and drops the other tests last.

The cost was measured on a suite of 2,000 tests in 100 modules, with no `__pycache__`. Each figure is the cluster time of
one fork, over a sample of 20 forks, in three alternating runs on four cores of a crowded machine.

| a fork | seconds | for 2,000 forks |
|---|---|---|
| 38a5cfa4: other modules are empty | 0.37 to 0.46 | 12 to 15 core-minutes |
| all modules are collected | 3.6 to 5.4 | 2 to 3 core-hours |
| the same, but only the test's own module has its assertions rewritten (built) | 0.88 to 0.94, beside 0.36 to 0.37 for 38a5cfa4 | 29 to 31 core-minutes |

Nearly all of the second row is pytest's rewriting of `assert`, which no other module's tests need. What is left grows
with the suite, and with what its modules import. It is cluster time too, so a test begins that much later after the fork.

## A parameter is known by its value

The first guess was that forks would have the same heap if they learned their test only after collecting. A set of
objects would then keep its order. That held with pytest alone. With Hypothesis and other plugins installed, 3 of 16 forks
had other addresses, and the counts of allocated blocks differed by a few in nearly all. Forks have different randomness,
so equal heaps cannot be had.

So the listing describes each test's parameters: plain values, names of classes and functions, and objects' attributes, a
few levels deep and without calling their code. It notes a digest of all values of the function, and the test's rank among
them. A fork that finds the same digest runs the item of that rank, whatever pytest calls it there. Any other goes by the
name. Failing such a fork was the other option, and would have been a false failure at random.

What is left: objects that differ only in `__slots__`, in C or deep inside look alike, and go by their names. A second
run's listing may give a name to another object of a set, which matters to `--only-failed`. Sets of plain values keep their
order, since the hash seed is now a constant.

## Go

A package with a Ginkgo suite is listed as any other, and the specs replace the Go test that starts the suite. Only a dry
run shows which that is, and a plain test really runs in one. So the source says which to try, and without a source each
is tried in turn. A suite that is missed, or whose dry run fails or cannot be read, stays one test with all its specs. With
`-bench`, each benchmark is a test, where all of them used to run in every fork.

A test that fails and then passes, since `TestMain` runs it again, is still a failure. It looks like a `TestMain` that runs
the tests for two back ends and loses the first exit code. pytest's `--cov-fail-under` still fails the listing, since no
fork can meet it.

## `fixed` needs the failed test

Each run of a search keeps two sets of hashes: the tests that passed, and the others. They come from JUnit files and from
the output of Go and Cargo. If the failed run lists the failed test there, a run of `retry` that lists any tests must list
that one as passed, or it has no verdict. A runner that names only failures, as `go test` does without `-v`, cannot show a
skip. A renamed test, or a subtest with a random name, can no longer be `fixed`.

## The judge

`suites.rs` and `runners.rs` compare the forks with the runner's own report of a plain run, for Go, pytest and Cargo. CI
has no Ginkgo, so its test has a stand-in with the flags and the report of version 2. The tester's script ran Ginkgo 1.16.
