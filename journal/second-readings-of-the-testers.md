# Second readings of the testers' changes

Testers who mended what they found also changed some tests. The reader was a model that wrote none of these changes. Rulings come from reading, and the full suite ran them afterwards.

| commit | tests | ruling |
|---|---|---|
| 0271eefc | crash loops, the ledger and signals | **Stricter.** A loop after a drawn fault must be `fail`, not `untried`, and stored episodes get both sides of each rule. |
| a93ef30b | `test_runners.py` | **As strict.** The member now writes the JUnit file that it used to boot with. The assertions are the same. |
| 76267c8a | searches' settings | **No change** in what is required. |
| 73c599e2 | seven searches | **As strict.** A count of branches replaces a few real seconds. Two now also require the reason for their exit code. |
| 834da5f2 | the table of rights | **Stricter.** It has one more route. |
| 427782ec | four scripts of restores | **Stricter.** Their bounds are back at 15 and 25 s, and one can no longer pass after an old copy has woken. |
| 2117d5e4 | stored Compose episodes | **Stricter.** They must be `incomplete`, with the advice, where they were allowed to pass. |
| da499ff5 | `cgroup_victims.c` | **Stands.** It stops drawing a step that ends exactly at the limit, where the model cannot say whether Linux kills. The number of programs is the same. |
| db31a95a | the outside record's rules | **Stands, slightly looser.** A delivered verdict may gain a notice that its host was closed, as the manual says, and a new rule judges each such notice. A cancelled batch's verdict is now matched by its cluster, but another rule still compares whole verdicts. A `finding/` key of any agent is excused as a leak, and not only that of a host that was closed. |
| d36359a3, d409c850 | the outside record | **Stricter.** They add a rule, a planted breach and three faults. |
