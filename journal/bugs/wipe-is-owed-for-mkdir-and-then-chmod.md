# A wipe was owed for `mkdir` and then `chmod`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A service that only made sure of its log folder was `incomplete`. 9b1f49ad passes.
- **Cause:** [The first fix](wipe-that-spares-a-folder-tested-by-mkdir-passes.md) took only a look at its status to show that a program does not go by `EEXIST`.
- **Fix:** Any lookup of the folder shows that again, but for `chdir`.
- **Test:** A case of `a_wipe_is_owed_if_mkdir_meets_a_spared_folder_and_nobody_asks_what_that_is`.
- **Cost:** A program that does go by `EEXIST`, and then opens the folder, passes.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
