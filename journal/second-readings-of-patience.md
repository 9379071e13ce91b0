# Second readings of the tests of silent hosts and of commands' waits

The reader was a model that wrote none of these commits. It read each change and ran the changed tests.

| commit | test | ruling |
|---|---|---|
| 441a29c2 | three end-to-end tests and `bare-wait-on-a-silent-only-host…`, which gain `patience = "10s"` | As strict. Their triggers and bounds stay, and `silence.rs` has the default's side. |
| 441a29c2 | `one_that_waits_for_a_stalled_host…` | Stricter. It took either of two answers, and now requires one with the key and one without, and each cluster's state once the host is back. |
| 441a29c2 | thirteen unit tests of sparing, limbo and knocks, replaced by `silence.rs` | As strict under the new rule. Each set of silent and heard hosts stays, with the time of failure bounded on both sides for three patiences. |
| 441a29c2 | `a_lease_stands_still_in_a_cut…`, the test of knocks, the wait for a lost host | As strict. The first makes its cut with a host in place of two flags, and the second must overturn the opposite finding. |
| dc357366 | `a_leader_that_runs_late…` | As strict. The refused knock gives it back the short lease that it had in 0ff946fc. |
| 8f633113 | the two unit tests of `solitude.rs` | They tested code that is gone. The model of partitions has their cuts. |
| 8f633113, 889af621 | `follow-gives-up-on-a-spared-host.sh`, deleted | **Looser.** Its replacement began `logs` after the silence, and without `--follow`. `a_followed_log_outlasts_a_silent_host` puts that case back. |
| 8f633113, 889af621 | the scripts of a lost release and of `start` at two restarts, deleted | As strict. `lost_requests.rs` and `test_lost_requests.py` have their triggers, and the 61 s between restarts are in virtual time. The deletions should have had a commit of their own. |
| 8f633113, 889af621 | `owners-leases-stand-still…`, deleted | It asked for the opposite of the stated rule. The new test bounds the removal on both sides, in the same state. |
| bc13033e | `team_rights.rs`, `schemathesis.toml` | Stricter. Both gain the new route. |
