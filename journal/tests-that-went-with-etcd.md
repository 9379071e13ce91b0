# The tests that went with etcd

**The problem.** Nearly 90 tests of the farm at 4f9a60a0 have no namesake at 9b1f49ad, and nobody had matched them to tests of the store that replaced etcd.

**Method.** A model listed both sets, and matched them by the rule in each name. It read the bodies of only three old tests, so a match says that the rule has a test, and not that it is as strict.

| rule | its tests now |
|---|---|
| One right verdict whatever dies, and none from a deposed leader | `on_s3_every_episode_gets_one_right_verdict_whatever_dies`, `nothing_confirmed_is_lost_and_nobody_answers_from_the_past` |
| Writes land in order, and share a commit | `writes_share_an_entry_in_order_and_a_lone_idle_leader_writes_nothing` |
| A leader that is deposed, or whose store went back, neither confirms nor answers | the tests of `state/src/tests.rs` that begin `a_leader_`, and `an_idle_leader_neither_denies_a_result…` |
| An old or empty copy of the store is noticed | `farm_forgetting.rs`, `farm_identity.rs`, `an_older_backup_changes_no_result_that_was_confirmed` |
| Two histories are told apart | `another_history_that_has_got_just_as_far_is_told_apart`, `a_trial_of_a_restore_is_not_taken…` |
| Damage to the log is named | `a_lost_or_altered_object_is_named…`, `a_snapshot_that_is_lost_or_altered_costs_nothing` |
| A full store says so, and goes on | `farm_objects.rs`, `a_full_etcd_says_so_and_is_imported_once_it_has_room` |
| A backup brings a farm back, and undoes no drain | `a_backup_brings_a_farm_back…`, `farm_restores.rs` |
| An upgrade that is cut short, undone, or made from an old etcd loses nothing | `farm_import.rs` |
| etcd over TLS | `a_controller_reads_etcd_over_tls…` |
| Files that only look like the log's stop nobody | **had none.** `files_that_only_look_like_the_logs_stop_nobody` is new |
| A farm with a longer prefix in etcd is left alone | **had none.** `keys_of_a_farm_with_a_longer_prefix…` is new |

Neither new test found a bug.

**Not matched.** The 14 tests of `later_copies.rs`, and about 25 of `term/log/tests.rs`, were about reconciling etcd with a log that was restored apart from it. There is one store now.
Those about etcd's own limits went with it, and so did the one of `fell_silent_together`.
