# `retry` ignores a new failure that only the branch's faults bring

- **Found by:** A tester of the last changes to `retry`, a model.
- **How it shows:** A false pass. A trunk fills a disk at 10 s, and its one branch frees it at 35 s. The old driver gives up before the fork. The new one waits, and fails in a new way as it recovers. `run` fails it, and `retry` says `fixed`. With an earlier `fork_at` it exits with 1. It also says `fixed` if the new driver fails in the old way, but only in the last of 41 branches, with `--runs 4`.
- **Cause:** The aimed runs have only the trunk's faults. The branches run as shifts, one a turn (`Times::harsher`), and `hear_of_shift` in `retry/mod.rs` drops all other failures of those. 5b08cdc3 caught the first case by chance, since it undid the fault in the aimed runs. It was `fixed` before that, and is again since f1b2bf0f.
- **Fix:** [The whole plan, and one run of the file](../whole-plan.md): any failure counts in that plan, and every branch of the file runs.
- **Test:** `retries::a_branch_undoes_its_trunks_faults_and_any_failure_in_it_counts`.
