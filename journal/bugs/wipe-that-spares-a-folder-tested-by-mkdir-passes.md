# A wipe that spared a folder that `mkdir` tested passed

- **Found by:** The tester of the latest fixes to verdicts, a model.
- **How it showed:** A `wipe` counted as having acted though its service then found, by `mkdir` alone, a folder that it had made on a shared volume.
- **Cause:** `EEXIST` counted only at the member's next lookup, so that `mkdir -p` could show that it did not care. A program might make none, and a `chdir` into the folder passed for `mkdir -p`.
- **Fix:** The `wipe` is owed from the `EEXIST` on. Only what `mkdir -p` does next takes that back: it looks the folder up by any call but `chdir`, or enters it and makes a name there.
- **Test:** `a_wipe_is_owed_if_mkdir_meets_a_spared_folder_and_nobody_asks_what_that_is`.
- **Cost:** A verdict that comes between those two calls is `incomplete`.
- **What failed, or was rejected:** To owe every `EEXIST` would take the pass from `mkdir -p /shared/logs`. To let the `mkdir` succeed would give a test that restores a backup a wrong answer. Neither was built.
- **Not covered:** A program that goes by `EEXIST` and then does just what `mkdir -p` does makes the same calls, and passes.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
