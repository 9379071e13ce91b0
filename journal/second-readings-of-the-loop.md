# Second readings of the loop's tests, and of three older changes

The reader was a model that wrote none of them.

| commit | test | ruling |
|---|---|---|
| 14e6a28d, 8068f1a2, fcb134f4, 23c3089d, 0790d2ff | all | They only add tests, apart from a field that the compiler asks for. |
| 3be4c753 | `the_table_gives_a_cluster_whose_boot_is_shared_and_kept_and_whose_runs_replay` | **As strict.** The fifth episode, `kind.toml`, has a cluster of its own shape, which can share no boot with the others. So "from 2 boots" still requires that the four old episodes have one. No other assertion changed. |
| d36359a3 | `outlasts_silence`, with `DEATH_SECONDS = 90` | **Stricter.** Before it, any fault excused the failure of a caller's cluster, and no old rule changed. The 90 s are no limit on the farm: they are how long a death goes on excusing. That is generous, since it is added to the fault's length and the death may be of any agent. With frequent deaths the rule therefore catches little but a failure that names `patience`. Its full force needs `--only '^(pause\|cut\|freeze)'`, as `checks/README.md` says. |
| a8fb60ff | `another_takes_over`, with `HANDOVER_SECONDS = 3` | **It loosened nothing, but it does not check the runbook's "under a second".** A lease lasts at least 3.5 s, so it shows only that the next leader did not wait for that. A handover of 2.9 s would pass. `checks/README.md` now lists this among what is not checked. |

The promise itself held. Ten handovers between two controllers on a folder took 0.09 to 0.16 s, from SIGTERM to `leading` at `/readyz`, in a debug build on a machine with a load of about 150.
The limit stays at 3 s, since a second has not been tried under the record's other faults, and a promise of time does not belong in a test on crowded cores.

## Three commits read for wrong answers

| commit | what was read |
|---|---|
| 23c3089d | A failure is now stored with its cluster, and stays set once it is known. Nothing wrong was found. A resumed attempt is weighed against it like any other. |
| 0790d2ff | The new refusal comes after all others, and `varying_files` covers a folder's contents. Nothing wrong was found. |
| b610cd98 | `skipped` is computed when the report is made, so a report that an earlier build stored lacks it, and shows as a pass. Suites are unreleased, so no user has such a report. |
