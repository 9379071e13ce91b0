# A latency fault on one link dropped packets of others

- **Found by:** The tester of the network, which was a model.
- **How it showed:** 28% of the heartbeats on a healthy link were lost, with no notice.
- **Cause:** One backlog of 16 MiB served all the links of a sender.
- **Fix:** Each link has its own, of 4 to 64 MiB by the cluster's size. Its first drop gives a notice.
- **Test:** `one_links_flood_is_bounded_and_told_once_and_leaves_room_for_others` in `switch.rs`, which replaces the test of the sender's bound, and `a_link_that_holds_too_much_says_so`.
- **Cost:** A sender that floods all its links can make agents hold 1 GiB, not 16 MiB. In a cluster of over 65 members, one link holds less than 16 MiB.
