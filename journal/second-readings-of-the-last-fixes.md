# Second readings of the last fixes and of the rewording

The reader was a model that wrote none of these changes. It took every commit after 1eaafd0f that removed or changed a line of a test, a check, a reproducer or CI.
**None is looser, so nothing was put back.**

## Rulings

| commit | what changed | alone in its commit | ruling |
|---|---|---|---|
| a29df731 | paths in `test_docs.py` and `test_reproducers.py` | yes | **As strict.** Only the pages' paths differ. |
| 4ddb684c | the words that 20 files expect | yes | **As strict.** Each names the same part of the same message, and each that must be absent still exists. A few phrases are longer. |
| ae5851fd | `test_the_tutorial` | yes | **Stricter.** It has the same seed, date and five exit codes, and now checks each command's output. The trace must still have an `fdatasync`. It follows an episode to the page on faults. |
| 45dbde90 | the suite for kind | yes | **Stricter.** One more branch must be refused. The script that stands for Docker only gains two answers. |
| 14a0b0f4 | a spread cluster with no leader | yes | **Stricter.** Both orders must keep the results and both members' output. The notice is now required of a new case with a killed agent. |
| 11cbeaf4 | the reproducer of folders' times | with its journal entry | **As strict for the bug that is left.** Its project and checks are the same, in a plain member. `make_sees_the_times_of_folders_and_parts_of_a_second` requires the fix in a `[test]`. No test shows a folder's time in an install step. |
| da6ee097 | the `# Known issue:` lines of the open reproducers | with the page that must repeat them | **As strict.** No command changed, and no script gained `# Needs luck:`. It adds one script. |
| 7586be11 | the unit tests of build contexts | no | **As strict.** The compiler forced a field and an argument. The old cases' base image has no `ONBUILD` step, and their expectations are the same. |
| e3e3e3bd | `finishes.rs` | no | **Stricter.** An import and a comment changed, and a test is new. |
| fef36354, 84c89374 | comments and docstrings in tests, checks and reproducers | no | **As strict.** No statement of a test changed. |
| f4acc73b | `benches/upgrade.py` | yes | **As strict for its promise.** A record may list more files than before, in any order. Every old file must still be listed, and unchanged. |
| 605d4adb | the long outside record | no | **Stricter.** Old batches keep all their rules. Only the new batches leave out `planned_faults_happen`, for which new rules stand in. The label that `MUST_BE_SEEN` requires changed together with its counter. The long form has more load, so a seed gives another record than before. |
| 8a266928 | the short record | yes | **As strict.** `--no-features` leaves out exactly what 605d4adb added, with its frequent checkpoints. So CI runs none of the new rules. |
| daa69546 | `.ci/run`, `scripts/test`, `nextest.toml` | yes | **As strict.** The same filters and suites run, and each failure still fails the run. The new override sets only a priority, so no time-out changed. The timed tests still run alone, and no build runs beside a test. A release build that fails now ends the script at once. The other Rust tests now share the cores with the Python suites, which is harder on both. |
| ec39718c, 0d25fae0 and the other fixes | new tests | no | They change no line of an existing test. |
| 0547ac02 | a message that two tests expect | yes | **As strict.** The message got its words back, and the tests are untouched. |

The reader's own commits, 7fb4ff71, 79d88007 and 79a85b9c, add one test and two reproducers, and change none. Nobody else has read them.

### A 404 for a lost warp log

The long record broke `goes_on_or_fails` once. A client asked for a cluster's warp log while its agent was killed, and got 404 with "it was lost with the cluster's hosts".
The recorder's author proposed that the rule allow this reply.

**The proposal accepts one reply that the old rule refused, and is as strict on every promise that the rule checks.** The old rule was wrong there: no page promises that a warp log outlives its hosts,
0ff946fc gives the same reply, and `tokens_have_their_rights` [already allows it](second-readings.md). The proposal requires that request, those words, a farm with faults, and `failed` as the next status.
So a forgotten cluster, a 404 for a live one and any 500 still break the rule. The reader read the change and did not run it.

## The changes in behaviour

The reader went through each fix's code, and tried those marked "run" as a user.

| fix | | what it found |
|---|---|---|
| an `undo` that is running at the verdict | run | Right in 14 cases, with spread clusters, replays, and a fork or a stored base run taken during the `undo`. |
| custom actions in sweeps | run | A sweep with a hanging `undo` fails, and one with good actions passes. |
| folders' times | run | **One regression, fixed:** [a time before 1970](bugs/time-before-1970-stops-a-test.md). A second clone reuses the boot once its times are reset. An install step's `make` sees a touched folder, and the boot is kept. Setting a file's time does not charge it to the member's disk. |
| a linked virtual environment | run | pytest passes through the link, and by the real path. |
| `--only-failed` after `--brief` | run | It repeats exactly the failures, and is no pass of the whole. |
| evicting base runs for a restore | run | It evicts all idle base runs, even for a cluster that can never fit. That costs only boots. [A `start` is refused once.](bugs/start-of-a-saved-cluster-is-refused-once.md) |
| a crash loop that needs the tests | its test | It only makes a branch `untried` whose run without random faults would be `incomplete`. |
| `ONBUILD` | its test | A `FROM` line with a variable now has every file compared, which can refuse a suite that passed. The manual says so. |
| spread results, the limit on processes, a batch's last moves | read | Nothing new. [Drains still underestimate forks.](bugs/drain-sends-a-fork-to-a-host-that-is-too-small.md) |
| the rewording, 6fa4a95c | read | No changed string feeds an id, a key or a parser. **The reader missed two tests that still expected "is not mounted".** Its search of all string literals for pieces of old messages listed both, but it dismissed them because other messages have those words. 0547ac02 fixed that. |
| an output behind a full reserve, 0d25fae0 | read | Nothing. The check of the mount still comes first, and a reserve that cannot be filled still lets no write succeed. |

**A cached install step cannot be stale through its folders' times,** since their order is in its key. But it often runs again in a fresh clone, as it did before.
This is how often a clone had the same order of times as the clone before it, in 39 pairs:

| the step's inputs | by files alone, as before | by files and folders |
|---|---|---|
| a chart of 4 files | 20 | 16 |
| 31 files | 1 | 1 |
| 73 files | 0 | 0 |

So the manual now tells CI to reset the times first.
