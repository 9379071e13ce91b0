# Second readings of the tests of histories

The reader was a model that wrote none of these changes. It read each, and ran the changed tests.

| commit | test | ruling |
|---|---|---|
| 7aff9e8d | `a_wrong_refusal_fails_and_its_history_is_kept_and_drawn` | **Stricter.** It finds the same write in the new form, and the kept file must now fail `check-history` too. |
| 7aff9e8d | `a_history_is_checked_exactly_and_as_it_was_at_one_moment` | **As strict.** The copy that it interrupted is gone, so it interrupts the check's one write. The other thread still finishes there, and the outcomes are the same. |
| 7aff9e8d | `a_history_that_two_members_share_is_no_pass_on_one_host_or_two` | **Stricter.** The stale read must fail where it was `incomplete`, and whole keys keep the old answer and its reason. Both have their passing twin. |
| 99303abf | `the_driver_library_finds_the_writes_that_a_power_loss_took` | **Stricter.** The notice must name the same read, and now its key. |
| 90b7f19a | the register's unit tests | **No change,** but for one import. |
| 15744e1b | `each_workload_passes_a_sound_store_...` | **Slightly looser, and it stands.** It had no commit of its own. One host is compared with two only for `list-append`, where five models were. The joining knows no model, and each model must still name its cause on two hosts, with two more models. |
| 15744e1b | RabbitMQ's example | **As strict,** with no commit of its own. The weak setting is another, and must still give just `lost-message`. |
| 15744e1b | `serial`, `store.py`, `orders.rs` | **No change** for the cases that they had. They gain two models. |
