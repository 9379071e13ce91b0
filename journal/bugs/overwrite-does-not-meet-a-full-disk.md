# An overwrite does not meet a `full` disk

- **Found by:** The model that ran the outside scripts of mended bugs again.
- **How it shows:** In `full-disk-refuses-overwrite-of-given-file`, a guest fills its disk and overwrites one byte. That works, as it should. But the run is `incomplete`, where 9b1f49ad passed it, so the script exits with 2.
- **Cause:** [The ledger](../ledger.md) wants a request that the fault could have failed, and an overwrite needs no block.
- **Attempt, undone:** 448366f6 counted any write. The independent check's `untried_is_true` then failed on all three farms: a branch passed though its `full` fault had changed nothing.
- **Judged right:** Such a run has not tested a full disk. Its reason says so, and names `optional = true`.
- **Test:** The last case of `a_write_back_meets_the_fault_of_its_own_time_and_an_overwrite_meets_no_full_disk`.
