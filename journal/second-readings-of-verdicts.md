# Second readings of the tests of signals, crash loops and pytest

The reader was a model that wrote none of these commits. It read each change and ran the changed tests.

| commit | test | ruling |
|---|---|---|
| d5f0ee48, f046310d | `derived.rs` | As strict. Both only follow a new field, and the second also draws a shutdown with no `grace`. They should have had commits of their own. |
| eba9a7a2 | seven tests of signals | As strict. Each keeps its scripts, gives no pass without `expected`, and passes with it. Three late exits that were `incomplete` must now fail without the key, and pass with it as the rule says. |
| 1ed8b7b1 | `a_crash_loop_is_no_pass…`, `a_standing_fault_excuses…` | As strict. The old answers are still required of a `duration` and of format 4. |
| 1ed8b7b1 | `no_exit_after_the_verdict_counts…` | Looser. An exit after the verdict passes now, as the rule says, and the old `fail` was not required of format 4, where it had been lost. That is put back. |
| 1ed8b7b1 | `set_up_says_what_it_waits_for`, `no_policy_starts_a_service_in_its_shutdown` | As strict. The time-out keeps a case through a hook that never ends, and the child that outlives its command keeps one in format 4. |
| 1ed8b7b1, 063c35f0 | three tests of loops under pytest | Stricter. More cases must fail, and each test keeps a sound case or its message. |
| 6ca873bc | `a_loop_during_a_long_set_up…`, the drawn scripts | Stricter. It has more forms of set-up, replays, and the failing side. The member's `sleep` became `tail` so that the signal hits only the test. |
| 8eb482c9 | the drawn scripts, `test_two_slow_errors…` | As strict. All wrong verdicts are listed, and the longer `duration` keeps the fault in force. |
| 8fb164f0 | twelve open scripts deleted | As strict. Their cases are in `signal_faults.rs`, `crash_loops.rs`, `stops.rs` and `test_unseen_failures.py`. The exit soon after a `TERM` is a stated rule, with a test on each side of 90 s. |
| a3be7e9a | the table of timelines | The same cases. |
| e90fbf63 | `test_a_driver_gets_the_verdict_of_what_it_did` | As strict. The case is about a fault's keys, and another test requires that an empty history is no pass. |
| 185c4a61 | `test_client.py`, `test_unseen_failures.py` | As strict. Each test keeps its assertions, and one more must fail. The two second crashes moved into a copy, where they still must show behind an excused first one. |
| fd16903f | three open scripts deleted | Stricter. `test_excuses.py` crosses their cases. |
