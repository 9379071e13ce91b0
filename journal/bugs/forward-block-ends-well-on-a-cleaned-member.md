# A `forward` block ended well on a cleaned member

- **Found by:** A tester of the clients, which was a model. It was a regression of [the checks at a connection's end being dropped](closing-connections-stalls-a-cluster-with-many-folders.md).
- **How it showed:** In a paused cluster on two hosts, a cleaner took a file from the server on the second. A client in `with cluster.forward(...)` got an answer that lacked it, and the block ended with no error.
- **Cause:** The release that paused the cluster again was answered by the first part, before the others had checked their seals at that pause.
- **Fix:** In a spread cluster it waits for one more stop, as [an exit code](exec-passes-on-a-cleaned-member-of-another-host.md) does.
- **Test:** `images::nor_does_a_hold_end_well_that_the_cluster_ran_for`.
- **Cost:** That stop. Not measured.
- **What remained:** A release that did not pause the cluster [checked nothing](hold-of-a-running-cluster-ends-well-on-a-cleaned-member.md). That fix replaced this one.
- **On the old code:** The new test fails at its own assertion on a build of a6def2a0.
