# Second readings of the testers' changes

Testers who mended what they found also changed some tests. The reader was a model that wrote none of these changes. Rulings come from reading, and the full suite ran them afterwards.

| commit | tests | ruling |
|---|---|---|
| 0271eefc | crash loops, the ledger and signals | **Stricter.** A loop after a drawn fault must be `fail`, not `untried`, and stored episodes get both sides of each rule. |
| a93ef30b | `test_runners.py` | **As strict.** The member now writes the JUnit file that it used to boot with. The assertions are the same. |
| 76267c8a | searches' settings | **No change** in what is required. |
| 73c599e2 | seven searches | **As strict.** A count of branches replaces a few real seconds. Two now also require the reason for their exit code. |
| 834da5f2 | the table of rights | **Stricter.** It has one more route. |
