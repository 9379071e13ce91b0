# Forked branches passed over their memory cap

- **Found by:** The tester of trunks, and that of what a guest stores and computes, which was a model.
- **How it showed:** Five or six branches of six passed with 360 MiB in a member of 256 MiB, which fails with `--fresh`.
- **Cause:** The agent summed `Pss_Anon`, which divides a page among the trunk and all siblings. Control groups and the choice of a victim had two other figures.
- **Fix:** The guest kernel keeps the one count, in `mm/census.rs`. It reads each process's own `pagemap`, which the sandbox's init opens for it, and names each page while only one process has it. A space is listed before a `fork` and before a fork of the member, so pages of one name are one page. The agent asks for that count when the host's quick bound is over the cap. The host's figures now only guard the host, and never give a kill. A process that the agent cannot read is an error, and no longer 0 bytes.
- **Test:** `memory::each_branch_is_held_to_its_memory_whatever_it_shares`.
- **Cost:** Each `fork`, and each fork of a member, walks the pages once more, off the guests' clocks. Each process that is listed asks the init once. On a crowded machine 4,000 forks of a shell took 2.7 s of real time against 2.2 s, in one run of debug builds. A guest can read its own page map, and the init holds `/proc`. The device has three more phases.
- **Tried, and left:** These were only reasoned about. A floor from the fork kills a program that frees memory later. Frame numbers need root. Counting shared pages once for each address misses workers that made their copies before the fork, and comparing bytes misses equal copies.
