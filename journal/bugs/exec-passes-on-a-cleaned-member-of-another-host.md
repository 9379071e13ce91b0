# `exec` passed on the answer of a cleaned member of another host

- **Found by:** A tester of [the checks of seals](exec-in-a-cleaned-cluster-passes.md), a model.
- **How it showed:** In a cluster on two hosts, a cleaner took a failing test from the server's host. A command on the other host asked that server, and exited with 0.
- **Cause:** Only the part that had the command checked its seals before the exit code left.
- **Fix:** In a spread cluster the exit code waits for two stops. Every part checks at the first. Nobody acknowledges a stop, but the second needs every part's vote, which one that failed never gives. `cp` and `core` wait likewise.
- **Test:** `images::nor_does_a_member_of_another_host`.
- **Cost:** Two more stops, and a check on each host. With both agents on one busy machine, the median of 80 `exec`s of `true` was 23.2 ms before (a release build) and 23.3 ms after (a debug build), which is within the noise. Not measured between machines.
- **What remains:** Output and forwarded bytes do not wait. An episode that ends before those stops was [mended later](exec-at-an-episodes-end-passes-on-a-cleaned-member.md).
- **On the old code:** The new test fails at its own assertion on a build of a6def2a0.
