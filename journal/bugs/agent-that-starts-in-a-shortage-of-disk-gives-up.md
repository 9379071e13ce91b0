# An agent that first starts in a shortage of disk gives good episodes up

- **Found by:** The model that wrote [the rule for full disks](../full-disks.md). Another model showed it.
- **How it shows:** Another program holds 160 MiB of a disk of 200 as the agent first starts. An episode that prints 50 MiB is `cluster-failed`. If the disk is filled after the start, it waits and passes.
- **Cause:** A full disk is the episode's doing if it had nine tenths of the most room that the agent has ever seen.
- **Fix:** For its first ten minutes an agent presumes a shortage if others hold over a quarter of its disk's bytes or inodes. The episode then waits as in any other.
- **Test:** `a_shortage_in_which_an_agent_first_starts_costs_no_episode`.
- **Cost:** In that time, on such a disk, what can never fit takes up to 30 attempts, not two.
- **Rejected:** To presume it for good would have every well-used disk filled 30 times by each runaway episode. A temporary farm is always new, and its caller's own files may be what fills the disk, so it still tells that caller at once.
- **What it brought out:** Output that was larger than the objects' own disk was judged by the room on the agent's. It no longer is.
