# A second opinion on the changed tests of faults, assertions and streams

A model that wrote none of those changes compared each edited test with its form in 4f9a60a0.

| test | the edit | verdict |
|---|---|---|
| `a_partition_can_be_one_way_or_have_a_bridge` | heals before its second partition | As strict. The second cuts all that the first did, so it never showed the replacement. A new test does. |
| `write_back.rs` | its helper ends each line | As strict: no check changed. |
| `a_guests_fault_is_in_force_when_its_write_returns` | the refused line has a newline | As strict under the new rule. It also showed that a refusal reaches a writer with no newline, which the next test shows at `close`. |
| `no_fault_at_the_end_of_a_long_write_is_lost_or_taken_for_another` | one more `close`, and no notice of a wait | As strict: the same four faults in the same order, and the same outcome. That notice no longer exists. |
| `a_muted_failure_is_counted_and_passes`, and `clean_search_is_checked` in `checks` | exit code 3 for 0 | Stricter, and each still takes only one code. |
| `test_unseen_failures.py` | failures for warnings, and three more cases | Stricter. The counts are still exact. `test_its_source_boots_again` still checks the clock, before it reads the report that its crash now needs. |
| `last_words_name_the_cause` | two cases also have a place | Stricter. All ten cases are kept. |
| `derived.rs`, `files.rs`, `properties.rs`, `streams.rs`, `starting.rs`, and the tests of the agent and the simulated search | new types and fields | No check changed. |

`a_run_goes_on_past_a_muted_assertion_and_so_does_all_that_is_made_of_it` had not been seen to fail. With the binary of 4f9a60a0 it does: 3,236 branches are muted, and nothing is found.

It also tried the real system, and found nothing wrong in these: sweeps over standing and added faults, with one digest on one host and on three; their replays, searches, shrinks and retries; twelve uses of
`exec`'s pipes; a kept-alive Redis client across forks, restarts and freezes; and seventeen tests under the pytest plugin. What it found is in the entries of
[stored partitions](bugs/stored-partitions-add-up-after-an-upgrade.md), [sweeps](bugs/sweep-passes-though-no-fault-acted.md), [drawn stops](bugs/drawn-undoing-ends-a-guests-stop.md),
[fault lines](bugs/fault-line-cut-after-a-value-is-another-fault.md), [`sdk.jsonl`](bugs/fallback-sdk-assertion-passes.md), [names of failures](naming-failures.md) and [idle connections](idle-connections.md).
