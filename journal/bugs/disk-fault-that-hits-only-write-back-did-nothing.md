# A write-back was credited to the wrong `disk` fault

- **Found by:** The tester of verdicts, a model.
- **How it showed:** A `fail` that lost an idle member's write "did nothing", where 9b1f49ad passed. A later one that met nothing passed.
- **Cause:** Write-back is done at the next call or fault, and was told then.
- **Fix:** While `fail` or `stall` has met nothing, the member wakes when a write-back is due. What a new fault finds overdue is not told.
- **Test:** `a_write_back_meets_the_fault_of_its_own_time_and_an_overwrite_meets_no_full_disk`.
- **Cost:** A few more wake-ups under such a fault.
