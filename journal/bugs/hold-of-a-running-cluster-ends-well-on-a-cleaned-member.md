# A hold of a running cluster ended well on a cleaned member

- **Found by:** A model, in [its own fix](forward-block-ends-well-on-a-cleaned-member.md). Another showed it.
- **How it showed:** A member's file was deleted during a `hold`, which exited with 0. The cluster failed at its next routine check.
- **Cause:** Only a release that paused the cluster checked the seals.
- **Fix:** Every release that has a caller waits for a check by all parts. The cluster stays held until then, so it cannot warp to its end first. If it ends all the same, the answer waits for
  [the peers' goodbyes](exec-at-an-episodes-end-passes-on-a-cleaned-member.md). One check is under way at a time, and all releases that come meanwhile share the next, so a crowd of them
  does not [stall the cluster](closing-connections-stalls-a-cluster-with-many-folders.md) as connections did.
- **Test:** `images::nor_does_a_hold_of_a_running_cluster`, which fails at its own assertion on the code before.
- **Cost:** One `lstat` for each folder of the members' files and images, and in a spread cluster two stops. The table has debug builds at a load of 90, with both agents on one machine. The first figure is the median of 30 releases, and the second is for 300 at once.

| folders | hosts | before | after |
|---|---|---|---|
| 1 | 1 | 4 ms, 0.4 s | 7 ms, 0.5 s |
| 1 | 2 | 4 ms, 0.5 s | 8 ms, 0.6 s |
| 20,000 | 1 | 8 ms, 0.6 s | 75 ms, 0.9 s |
| 20,000 | 2 | 4 ms, 0.5 s | 144 ms, 1.7 s |
