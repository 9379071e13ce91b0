# The upgrade passed a lone drawn branch whose fault never acted

**Found by** the tester of the fixes to the farm, a model.

**How it showed.** 9b1f49ad queued `--branch x-2` of a sweep named `x`. After the upgrade it passed with an idle fault.

**Cause.** [Knowing drawn branches by their place](upgrade-takes-a-hand-written-branch-for-drawn-and-passes-it.md) took any other for written.

**Fix.** Where the sweeps' runs are not whole, names decide, as in 9b1f49ad.

**Test.** The end of `a_written_branch_of_version_3_is_not_taken_for_a_drawn_one`.

**Cost.** A lone written `case-2` with an idle fault is `untried` in place of `incomplete`. Neither passes.

**What failed, or was rejected.** Nothing.
