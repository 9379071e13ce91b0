# Second readings of the tests that changed with audits and handovers

The reader was a model that wrote none of them. It read every line of the farm's tests that these commits removed or changed. It ran the changed Rust tests but `farm_routes.rs`, and `checks/record.py` on a folder. It did not run the record's short form.

| commit | test | ruling |
|---|---|---|
| cbeee6d5 | `whatever_hosts_lack_most_stay_open_and_none_is_closed_without_cause` | As strict. A slow host must still be the odd one, and any flaw but those two fails. |
| a8fb60ff | `verdicts_are_right` and `same_as_stock_clock` | As strict for every episode that they judged before. Only the new episode `summed` is excused, only with the notice that its own host was closed for its results, and never for `cluster-failed`. `only_sick_hosts_are_blamed` then requires that this host had that fault. |
| a8fb60ff | `verdicts_stay` | As strict. One more kind of notice may be added to a verdict, and it counts as a blame, which a new planted fault checks. |
| a8fb60ff | `another_takes_over` | As strict. The old limits stand, and the new fault has 3 s. The manual says under a second. |
| a8fb60ff | `sickness.py`, `faults.py` and the short form | Stricter. Every old fault is still drawn. `--no-sickness` does for two short farms what `--long-share=0` did, and the third gains every sickness. |
| 264bb0d6 | `replace_a_leader` | As strict. The follower is no longer ready in this case, so the test waits until it names the leader. Its trigger and assertions stand. |
| 264bb0d6 | `a_batch_supersedes_only_its_own_teams_earlier_ones_with_its_key` | As strict. It expects the new exit code, with the same message. |
| 0ea19f55 | `farm_routes.rs` and `placing/tests/callers.rs` | As strict. Only the client's path changed. |

No fault test's limit, timing or seed changed. The outside record's workload did grow: it has three more faults, one more episode, and audits at 10%. Its faults come from a longer list, so the same seed gives another order.

The record has two gaps. No rule objects if a sound host is called starved. And a host that once had a sickness may be blamed for it at any time in the record.
