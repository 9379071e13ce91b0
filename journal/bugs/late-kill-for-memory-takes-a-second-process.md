# A late kill for memory takes a second process

- **Found by:** A run of CI on crowded cores, in `memory::every_kind_of_memory_counts_against_the_process_that_took_it`.
- **How it showed:** The worker was killed at 70 MiB of 64, and then its parent. That program failed 4 of 300 crowded runs on 8801d050, and 5 of 300 on 60a90408. So that test can fail by chance.
- **Cause:** By reading: the worker had filled pools that its parent also maps, so the member was still over its cap. Linux would have stopped the worker at the cap.
- **Fix:** None: it is open, and has had no attempt. A second kill could wait until the member grows again.
- **Test:** Its script, in `reproducers/open`.
