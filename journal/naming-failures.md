# Naming a failure by its cause

**The problem.** Failures were grouped by the shape of a member's last line. Output of real programs showed what that merges: every failure under `go test`, pytest,
unittest, JUnit and `cargo test`; every bare `AssertionError`; every `unwrap()` of a `None`; and every shell driver that ends with `FAILED`. Merging is the worse error,
as a search deletes all but one run of a group. The same rule has to serve for grouping a night's failures.

**The rule** has two pure halves. The crate `last-words` reads output into complaints, each a test, a message and a place. `search::failure::Signature` is what is
left of one without its values, and can be hashed, so grouping takes one pass.

| option | why not |
|---|---|
| Name a run by the set of tests that failed | Two bugs give three groups, and muting one test mutes the other with it. So each test is a failure, as each broken assertion already was. |
| Only skip closing lines such as `FAIL` | The line before it is whichever test came last. It serves for shell drivers, and stays for them. |
| Cluster messages by their distance, or learn which words vary | A group would depend on what else had failed, and `retry` has only one failure to go by. |
| Drop every quoted word | `no 'leader' in time` and `no 'quorum' in time` would be one. A quoted word goes only after a noun such as `key`, or where a file and line tell failures apart. |
| Leave out the line's number | Two bare assertions in one file would be one. It is left out only between builds. |
| Take pytest's summary lines | They are cut to the terminal's width, in another word each time. They serve only under `--tb=no`. |

**Checked on** the output of Go, cargo, pytest, unittest, JUnit 4, the JVM and Node.js, which is kept in its `samples`. Maven, Gradle and JUnit 5's console were not
run, and their samples are written from the formats. 3,000 drawn failures of five causes give five groups.

**Cost and limits.** A random word with no digit, quotes or suffix's form still splits a group. So does one cause that is raised in two places. Go does not tell
`t.Log` from `t.Error`, so a test's last line is taken. A search that was running at an upgrade, or an old record that is submitted over HTTP, has names of the old rule,
which new runs may not match. The `retry` command reads the folder's output again.

**Tried by another model,** with more real output. These were merged or misnamed, and are now mended, each with a sample:

| output | what it gave | now |
|---|---|---|
| `go test -json` | the last event, which is the same for all | the events' text is read |
| a Go test that logs in `t.Cleanup` | the clean-up's line, for each of the test's failures | the line before it too |
| Go's time-out | one failure for all tests that hang | the first test that was running |
| cargo-nextest, GoogleTest, and Node's `spec` reporter | only the last test, or the totals | each test |
| Ginkgo, whose sample is written from the format, as it could not be installed | the one Go test that runs every spec | each spec |
| a pytest test that prints `=== phase 2 ===` or `not ok 1` | the later tests lost their places, and a test was invented | only pytest's own titles end its list |
| an exception in a thread of Python's | a line of `threading.py`, which is the same for all | the exception, and the last line |
| a Python exception of several lines | its last line, with no place | its first too, if they came in one write |

Left as they are: Other runners are named by the lines at their end. [Another thread's exception](bugs/harmless-exception-merges-failures.md) was mended later.
A runner's report hides a later cause if that ends in a bare `FAILED`, since a runner's own totals can come late too.

A search was begun on 4f9a60a0 and went on after an upgrade. It lost nothing and ended on time, but listed its one bug twice, as `FAIL` and as `TestA`. That stays: an old group may hold several bugs, so no new name fits it.

**Tried by a model again,** once [batches were grouped](grouping-failures.md). Five more kinds were merged. All but the last had one cause: words near the end that are the same for every failure hid what came before.

| output | now |
|---|---|
| a Python exception, and then a line from `atexit` | any exception of the last second counts beside the last line. It used to only in the same write, or from a thread, and a test that said so was changed |
| Go's `Found 1 data race(s)`, and likewise a sanitizer's legend | the first report counts, however early |
| an `anyhow` error's last cause | the whole chain |
| Jest's totals | each test |
| the time-out of Go 1.20, whose list is not indented | the first test that was running |

A server that logs harmless exceptions all the time now splits a failure by whichever came last. The same trial found that a cause was called new beside a batch of 4f9a60a0, which kept none; that is now `null`.
