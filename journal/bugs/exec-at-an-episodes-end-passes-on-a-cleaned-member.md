# `exec` at an episode's end passed on a cleaned member

- **Found by:** A model, in [its own fix](exec-passes-on-a-cleaned-member-of-another-host.md). Another showed it.
- **How it showed:** A file of the second host's member was deleted. A command on the first host ended the episode as it exited. `exec` exited with 0, and the cluster had failed.
- **Cause:** A part that ended well gave all waiting exit codes, without the other parts' checks.
- **Fix:** Those codes wait for every peer's goodbye, which a part says only after its last check. The wait ends if a stream breaks, or once the part has been removed and 30 s have passed.
  A part used to close a stream as soon as it read a goodbye, which the peer could not have told from a failure. It now keeps the stream until it has said its own.
- **Tests:** `images::nor_does_a_command_that_ends_its_episode`, which fails at its own assertion on the code before, and `peer::tests::a_part_learns_whether_a_peer_that_had_heard_its_goodbye_ended_well`.
- **Cost:** Such a code comes once the slowest part has collected its results. If a host is lost just then, the caller hears only that the cluster has ended.
- **Rejected:** Dropping those codes would fail each command that ends its episode. Holding back the part's record too would hide its end from the controller while a link is cut.
- **A wrong guess:** The new test hung now and then, which looked like this wait. The cluster had only paused again before its member exited, as it does on the code before too. The test now resumes it.
