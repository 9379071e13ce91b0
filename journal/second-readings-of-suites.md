# Second readings of the tests of suites

The reader was a model that wrote none of these commits. It read each change and ran the changed tests.

| commit | test | ruling |
|---|---|---|
| 034fbab7 | `mistakes_in_the_table_are_refused_at_their_lines` | As strict. The refusal that it checked is now a feature. It asserts the member that results, and another refusal with its line. |
| a4590ae6, 9b60fb03 | the tests of last words | As strict. They moved, and pass the same lines and streams as plain values. |
| a53f38a4 | `a_sweep_lays_its_faults_over_each_test…` | As strict. It swaps the two listed tests, and keeps every assertion. It gives no reason, and should have had a commit of its own. In the old order, by hand, the same two runs fail, and the failure shrinks to one kill. |
| 82bf062a | `suites.rs` | Stricter. It only gains a test. |
