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

## The last three changes

The reader was another model, which wrote none of these changes and ruled by reading.

| commit | test | ruling |
|---|---|---|
| afbe5dfc | the table of rights, in `team_rights.rs` | **It is as strict.** The table and its assertion are the same. It used to ask for an episode past the batch's last, and took the 400 for being let in. Since 6e1fa937 that is a 404, which the table reads as hidden. It now asks for an episode that exists, so another team's 404 can only mean that the batch is hidden. The table does not check the 404 past the last episode. |
| 6c39b7b3 | `test_the_manual_lists_exactly_the_open_bugs` | **It is as strict.** It reads `docs/known-issues.md`, where the list now is, and its pattern follows that page's paragraphs and links. Each open script must still be listed exactly once, in its own words, and no other may be. |
| e7a015d5 | the Rust tests, in `.config/nextest.toml` and `scripts/test` | **It is as strict.** The stages `group(timed)` and `not group(timed)` run every test once between them, and a failure in either fails the script. No bound, time-out or seed changed, and no retry was added. The timed tests now run beside only each other, and each reserves two slots where it reserved three. So they no longer meet the other tests' load by chance, and the soak leaves them out too. |

## Two that had no commit of their own

The same reader ruled on these.

| commit | test | ruling |
|---|---|---|
| 6fac7403 | the controller's `farm/tests/interruptions.rs` | **No change.** Seven helpers became visible to other tests. |
| ab26f3bc | the hang limit of `kubernetes::the_table_`, in `.config/nextest.toml` | **Looser than the default,** at 60 minutes against 10, for a test that takes 115 s. It was to be tightened. |
