# Rewriting the file under a scattered private mapping in a branch got workers killed

**Found by** the model that mended [saving such a mapping](saving-a-scattered-private-mapping-kills-forked-workers.md), whose entry has the other options.

**How it showed.** As [without a branch](rewriting-a-scattered-private-mapping-kills-forked-workers.md), if the cluster was forked after the processes were, or a read-only mapping is larger than the member's `memory`.

**Cause.** Linux shares private pages only through `fork`, and cannot change the file beneath them. After a fork of the cluster two members have one host file there, so one must get another view. Past 8,000 gaps each process got its own copies, and each copy counted.

**Fix.** The copies are still made, but count once. A page keeps its name in the census while the host says that some other process has it too. So each relative gets a fork that never runs and maps only those pages (`mm/twins.rs`). A later store parts a page from that fork, and it then counts, as on Linux.

**Test.** `memory::so_does_rewriting_it_in_a_branch_until_the_workers_store_to_them`.

**Cost.** The host holds every copy, and one more process for each relative. So a member with many workers and a small `disk` can still be lost as far past its caps, which gives no verdict. The script's two branches of five processes take 10 to 12 s in a debug build on a crowded machine.

**What failed, or was rejected.** A fork at each write that parts pages took 31 s, so such a write now renews the next 8 MiB too. Comparing the copies' contents was rejected on paper: a store to a page that is one process's alone makes no fault, so nothing would say when to compare again.
