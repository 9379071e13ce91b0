# A team's own suite, with a fork for each test

**Problem.** A suite that drives a cluster from outside gains no time, since its connections hold the clock. The same files ran 3.5 times as fast inside, but getting them there was hand work:
`[test]` needed `[kubernetes]`, a guest ran the system's Python in place of the user's, and all tests shared one cluster. The conformance tests were cut into 16 branches by a script.

## Tests are branches

| option | for | against |
|---|---|---|
| an episode for each test, with a shared boot | `shrink` and `retry` need nothing | a boot serves only 50 of them, and Compose's episodes share none |
| a test's name in the stored episode, the fork and the guest's device | exact | three formats change, and every farm needs an upgrade |
| **a branch for each test, and a table from branches' names to tests in the member's files** | one trunk serves all, on every host, and a farm knows nothing of it | a retry renames its branches |

So a run leaves the test that it started among its results, and `retry` hands that back in a variable. A shrink follows the recording past the fork, and needs nothing.

The first retry listed the tests again and looked its test up by name. The listing's output then became part of the member's last words, and all six runs of the old programs "failed otherwise".
It would also have run a suite's set-up twice. The result now holds the way to choose the test, too.

A skip has no outcome of its own, since that would change the report's format and every client. The run reaches an assertion, which is in the report even where nothing else is kept.
The command turns that into `skip`. The farm's page still says `pass`.

## The listing runs inside the cluster

Listing on the user's machine would save a run. But `-test.list` runs `TestMain`, and pytest imports `conftest.py`, and real suites make a cluster there, or use whichever the user's kubeconfig names.
A lone guest is safe, but such a suite fails in it. So the listing is a whole run, and the tests' run starts from the stage that it has left. Compose's services boot twice.

## A pass needs the runner's word

Every runner exits with 0 when a filter matches nothing, or when a test calls `exit(0)`. So a fork passes only if its runner says that this test has.

| runner | lists by | its word | what could have gone wrong |
|---|---|---|---|
| Go | `-test.list` | `--- PASS`, after the mark of `-test.v=test2json` | `TestMain` may print among the names, even on the first one's line. A name counts if the program has such a function. A test can print `--- PASS`, but without the mark |
| Ginkgo 2 | a dry run's JSON report | the report | A spec that a filter left out is `skipped` too, and differs only in having no message. The report does not say which container is `Ordered`, so the outermost is taken |
| Ginkgo 1 | a verbose dry run, checked against its own count | its totals | `-ginkgo.reportFile` does nothing in a suite with its own reporters, as Kubernetes' is |
| pytest | a plugin | the plugin | A name as an argument would be added to the user's paths, and cannot name every parameter. A module that skips itself is a case in pytest's report, and no item |
| Cargo | `--list` | its totals | A harness of its own may list nothing and exit with 0. It is then one test |

The tests of `suites.rs` compare Go, pytest and Cargo with their own reports from outside, with seeded names. Ginkgo is not among CI's packages. Ginkgo 2.41 and Debian's Ginkgo 1 were compared once in the same way.

## Compiling by the user's own command

Translating the flags of `go test` into those of `go test -c` and of the program means copying a part of Go. Instead the command runs as typed, with `-exec` or Cargo's `runner` set to a script that only notes
the program, its folder and its arguments. Rust's documentation tests are compiled as they run, so a command that has some is refused. Leaving them out would be a false pass.

## Which toolchain

Sending all that is on `PATH` would be gigabytes: 308 MB for one Python of pyenv, about 250 MB for Go, and more for Rust. Sending too little is worse, since the system's program of that name then runs.
So the project's files choose the toolchains, and every other program of the shell that is outside the system's folders becomes a link to one that fails and names the key to add.

A user's module cache holds every project's modules. A second cache is filled from it, as from a proxy, and Go compiles into a build cache beside that. The member has both at the same paths, so it only links.
A small module took 25 s the first time and 9 s the second, at a load of 100. About 6 s of that is a temporary farm unpacking Go.

With Kubernetes, the test keeps the cluster's `kubectl` and `helm` unless `tools` names them. A team that tried the old example counted the machine's own `kubectl`, two releases behind, as a fault.

## Figures

These are from a debug build, on four cores of a machine at a load of 80 to 140.

**The 311 conformance tests** took 12m23s from a cold boot, and 30 minutes of CPU time. The boot was 28 s of that, the median test 6.6 s and the longest 51 s. 301 passed.
The ten others are of the kinds that [failed before](kubernetes-table.md#what-was-checked), with one more of DaemonSets, as in the example's cluster. Beside the uploads, which all folders share, a test leaves about 2 MB.

**Eight Go tests that only sort,** with the compiling, in two runs:

| way | seconds |
|---|---|
| `go test` | 7.4, 7.3 |
| `lockstep test` | 9.1, 9.2 |
| `lockstep test --each` | 4.5, 4.1 |

So a suite that only computes beats its stock time only with `each`. In one member it gets one core, so tests that run in parallel outside would lose more.

## What is left

- A search runs the whole command in each branch. It could draw a test for each, once a finding's test survives being renamed.
- Each fork starts the runner anew, which for pytest with many plugins is 2 s. Forking after the collection would save that.
- The `ginkgo` command's own flags are not translated.

## What a tester found

The tester was a model that wrote none of this. It ran ordinary projects outside and inside, and compared.

| what was tried | what happened | the rule now |
|---|---|---|
| pytest's parameters from a set of tuples | **A false pass,** with one seed of three. Each fork had another order, so `case1` was another case in each, and some never ran | [forks share the listing's hash seed](bugs/forks-of-pytest-ran-other-parameters.md) |
| `make` with an edited source and an old program that git does not ignore | **A false pass.** All copies had one time | [copies keep the order of their times](bugs/make-kept-a-stale-program.md) |
| tracked tests that `.gitignore` matches; a link to tests outside the folder; a `.gitignore` with no `.git` | **Two false passes,** and a secret in the results | [git says what it tracks](bugs/the-tests-copy-lost-tests-and-kept-a-secret.md) |
| a module that cannot be imported, under `pytest \| tee`; a `TestMain` that hides its output | **Two false passes** | [each is one test](bugs/a-listing-lost-a-module-or-a-package.md) |
| Cargo's `[env]`, a macro's tests, `CARGO_TARGET_TMPDIR`; Go's `-coverprofile` and `-exec` | **A false pass,** three false failures, and tests that ran on the user's machine | [they get what the compiler gives](bugs/compiled-tests-lacked-their-surroundings.md) |
| `uv run pytest`, a lone module that is installed for editing, an image's own health check | false failures | [all three work](bugs/a-suite-lacked-its-environment-or-began-early.md) |

These held:

- `pytest.exit` and `os._exit(0)` in a test and in a teardown, a session's fixture that fails, `subTest`, reruns, `-n`, `-x`, and names from `uuid4`, which fail. Go's `-count` and `-json`.
- A test that a fault kills, one that hangs, `--duration`, a second verdict member, and `--repeat`.
- conda's Python, and packages that setuptools and Hatch install for editing, also after an edit.
- A farm of three hosts, with `collect` of a detached batch and each kind of `--keep-passes`. With `report`, a pass's JUnit case has its branch's name and not the runner's.
- Shrinking a kill that comes within a millisecond of the fork.
- google/go-cmp with `--each` gave the same 733 names and outcomes as `go test -json`. pallets/itsdangerous passed whole, and 25 of its tests in forks.

Ginkgo 2, a host with another system Python, and a musl target were not run, for want of each.

**Short suites are slower than stock.** These are seconds from a debug build, on four cores at a load of 100:

| suite | stock | `lockstep test` | with `--each` |
|---|---|---|---|
| go-cmp | 1.7 | 2.4 | 4.4 |
| itsdangerous, 297 tests | 1.5 | 3.2 | not run |
| 25 of those | 0.6 | not run | 10.5 |

The last is 0.7 s of pytest's own start in each fork. Only a fork after the collection would save that, and among plain members a fork's moment is a time and not an event.
