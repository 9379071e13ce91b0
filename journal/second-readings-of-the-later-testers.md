# Second readings of the later testers' changes

The reader was a model that wrote none of these changes. It ruled by reading, and ran nothing.
These are the commits after 59f76a03 that change an existing test and had no ruling in the other second readings.

| commit | test | ruling |
|---|---|---|
| 3974063b | RabbitMQ's `queue_driver.py`, which a test runs through a power loss | **As strict in what it asserts, but its workload changed.** It has 12 clients for 3, and a rate of 20 for 10, since one run in twelve lost too few messages to prove a loss. The test no longer shows that the small load finds the loss. The side that must pass has the larger load too. Its seed and fault stand. It had no commit of its own. |
| 96a48775 | PostgreSQL's `driver.py`, which a test runs through a power loss | **As strict in what it asserts, but its client's timing changed.** Keepalives come every second, where they came every 75 s, after 4 of 24 runs had a `late-recovery` that was the client's. Its seed, fault and limit stand. The checker's rule changed in the same commit: a client that has hung since before the fault now gives `incomplete`, which is still no pass. |
| 01249ce2 | `checks/conformance`, which CI does not run | **Looser.** It wants 28 tests of NetworkPolicy for 30, and its empty list of known failures gains nine. Nine failed before the script existed too, and [the journal](kubernetes-table.md#conformance) gives their causes. The script skips every test with SCTP in its name, which may explain the two. The reader did not confirm that. |
| b4506648 | `checks/main_job.py` | **Slightly looser, and it stands.** The two collections are no longer compared in `.lockstep-uploads`, nor in the records' names for it. Those are spare copies, and every upload is still compared. So this check would miss a damaged spare. Its faults and limits stand. |
| d066ca85 | `checks/main_job.py` | **As strict.** It builds the nodes' image first, and deletes the killed nodes' folders before the restore. |
| fe09b18a, 9c9d312f | `a_killed_agents_episodes_run_again_and_its_old_disk_counts_for_nothing` | **Looser, and then undone.** The first let this fault test wait for files that had to be gone at once. c665e44c mended the agent, and the second put the test back exactly as it was. |
| 2afb48f3 | `a_history_that_is_malformed_or_proves_nothing_is_no_pass` | **As strict.** A sound history in the background is now checked, and so passes. One that proves nothing must still not pass, and bc87f33b requires that a broken one fails. |
| 2afb48f3 | the checkers' tables in `history/tests/checks` | **As strict, with bc87f33b.** They declare `settles_within = 0` and keep every answer. That commit tests the cautious default, and both sides of the limit. |
| 5b71c8e1 | `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails` | **Stricter.** Its five careless branches and its assertions stay, and it gains two branches and URLs that change. The stand-ins' unit test only passes empty values for the new fields. |
| fe022df7 | `a_kubeadm_cluster_keeps_its_timers_and_services_in_two_branches_and_in_a_replay` | **Stricter.** Just the branch `partition` must be healed, which closes the gap that 4c86db7f and 7795cc99 left. |
| de99a6ff | `a_late_node_pulls_through_a_mirror_and_is_upgraded` | **Stricter.** It gains a power loss during an upgrade, and keeps every check and limit. The control plane's upgrade that succeeds is now its second attempt, so only the worker's is a first. |
| 3f0ad323 | `test_a_broken_history_shows_its_operations` | **As strict.** It wants the whole text of the same operation, now with its number. |
| 48707aa1, 7fe60852 | `scripts/test` and `.ci/run` | **As strict.** The same tests run under the same limits, and any failure fails the script. The first ran the Python tests beside the Rust ones, and the second undid that. The checks and the Python tests now run beside the release build, at its lower priority. The timed group still runs alone. |
| 0d22ceee | the mock farm's bucket | **As strict.** It really deletes each object, and no longer serves `DeleteObjects`. No workload or limit changes. |
| be8c71a1 | `a_short_batch_passes_a_large_episode_that_waits_for_earlier_ones` | **As strict.** The large episode asks for 32 TiB in 32 members, for 9,000 GiB in one, and every assertion stays. It had no commit of its own. |
| e02fb1f3 | the unit tests of `staging.rs` | **No change.** Their helper names the old behaviour, `Times::Fixed`. The tests of suites only gain lines. |
| 898aaa83 | a unit test of `fixed.rs` | **No change,** but for a borrow. |
| 7e5dda1b, bc87f33b, 11585418 | | They only add tests, and fields to tests' fixtures. |

Two fault tests changed after failing runs, and stay changed: RabbitMQ's workload, and the timing of PostgreSQL's client. Both tests are newer than 59f76a03. No fault test's seed changed, and no limit is wider.
