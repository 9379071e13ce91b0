# An overwrite did not meet a `full` disk

- **Found by:** A model that ran the scripts of mended bugs again.
- **How it showed:** A program that only overwrote its file was `incomplete`, where 9b1f49ad passed.
- **Cause:** Only a need for room counted.
- **Fix:** Any write counts, since programs preallocate to survive just that.
- **Test:** `a_write_back_meets_the_fault_of_its_own_time_and_an_overwrite_meets_a_full_disk`.
- **Cost:** None.
