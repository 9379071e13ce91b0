# A store just after a guest's first reading leaves a kept trunk stale

- **Found by:** A model, in its own fix of [stores through a mapping](kept-trunk-misses-stores-through-a-mapping.md). It is open.
- **How it shows:** Another cluster opens a sparse file of 1 TiB, which keeps the agent's reader busy. A trunk reads a mapped file, the writer stores to it before the fork, and the next run prints the old word.
- **Cause:** A guest reads a host's file by itself, and the agent looks afterwards: at the fork, or sooner if its reader is free. A store between the two, to a page that was dirty already, leaves no stamp and is in the first digest.
  It takes the agent's first look at that version of the file, and no later store.
- **Test:** `reproducers/open/store-just-after-a-first-reading-leaves-a-trunk-stale.sh`.
- **Considered, and not tried:** `syncfs` before each boot waits for all other programs' writes, and does nothing on `tmpfs`. Distrusting the first trunk that reads a recent file costs a boot after each edit, and no age proves a page clean.
