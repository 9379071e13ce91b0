# A store just after a guest's first reading left a kept trunk stale

- **Found by:** A model, in its own fix of [stores through a mapping](kept-trunk-misses-stores-through-a-mapping.md).
- **How it showed:** Another cluster opened a sparse file of 1 TiB, which kept the agent's reader busy. A trunk read a mapped file, the writer stored to it before the fork, and the next run printed the old word.
- **Cause:** A guest read a host's file by itself, and the agent looked afterwards. A store between the two, to a page that was dirty already, left no stamp and was in the first digest.
- **Fix:** In an episode with `fork_at`, the first opening of such a file ends the turn. The agent then writes its dirty pages back, or takes its digest where that cannot be done, before the next call can read it.
  If that would take a digest of over 32 MiB, the trunk is not kept. The next one is, since the digest is known by then.
- **Test:** `reproducers/mended/store-just-after-a-first-reading-leaves-a-trunk-stale.sh`.
- **Cost:** A turn for each file of the host that each member of such an episode opens. Not measured.
- **What remains:** A call that both opens and reads, as `execve` does, is heard of only at the end of that turn, which comes with the call's own end. Linux would refuse to run a file that is mapped for writing.
  Where only digests show a change, one that is undone before the next look never shows.
- **Rejected:** `syncfs` before each boot waits for all other programs' writes, and does nothing on `tmpfs`. Distrusting the first trunk that reads a recent file costs a boot after each edit. The kernel cannot end a turn in mid-call.
- **Not tried:** Neither of the two remaining gaps has been shown or ruled out on the real system.
