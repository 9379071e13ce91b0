# A member with forked workers nearly hung in real time

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A program that held 700 MiB of its 1 GiB and forked 32 workers covered 6 s of its 14 s in ten minutes. PostgreSQL with 300 clients in 512 MiB ended `incomplete`.
- **Cause:** The host's quick figure counts a shared page for each process, so it stayed over the cap. Each measurement, after every 20 ms of running, then read every process's `smaps_rollup` and had the guest kernel count too. `perf` gave 80% of the samples to the first and 10% to the second.
- **Fix:** Each of the two figures is carried forward (`turns/walked.rs`), with a page for each fault since, the whole size of each new process, and for the count, the growth of buffers and of the memory file. A walk is made when that passes the figure's limit, or after twenty times the last walk's length of running, or a hundred times of real time. Only a fresh count kills. The guest kernel's count is unchanged.
- **Result:** On a crowded machine, in single runs of a debug build, the first program takes 18 to 28 s, against 16 s with a cap of 32 GiB. PostgreSQL passes in 16 s. A walk runs on its own cluster's thread and holds no shared lock: another cluster of the same agent took 2.7 s beside it, and 2.1 s alone.
- **Test:** The unit tests of `walked.rs`, `memory_is_counted_and_processes_move`, and `memory::idle_workers_hide_no_growth_of_their_relatives`, which guards the kill and would pass without the fix. No test bounds real time.
- **Cost:** A measurement reads each process's `stat` as well. The figure that the farm sees for such a member is as old as its last walk.
- **Left:** Each `fork` of a process that is larger than what is spare still brings a count, which lists the parent and the child again. A member that faults fast just under its cap is still counted often. The agent had about 40% of the real time in both runs above.
- **Tried, and left:** Only reasoned about. Counting just a new process's faults misses pages from a parent that came and went between two measurements. A bound by time alone lets a member get far past its cap after a long walk.
