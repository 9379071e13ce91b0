# A `helm` step's `set` joined a list into one item

- **Found by:** A tester, which was a model.
- **How it showed:** `args = "{a,b}"` reached the chart as the one item `a,b`.
- **Cause:** Every comma was escaped.
- **Fix:** A value that begins with a brace goes to Helm as it is. See [the design](../other-tools-input.md).
- **Test:** `the_table_gives_a_cluster_whose_boot_is_shared_and_kept_and_whose_runs_replay`.
