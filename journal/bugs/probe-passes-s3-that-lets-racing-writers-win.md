# The probe passed S3 servers that let racing writers both win

**Found by** a model that checked the design's assumptions against several servers' trackers.

**Cause.** The probe wrote one key twice in turn. A server that looks for the key and then writes it passes that, though two leaders could both take one entry of the log.

**Fix.** Once in each process, two writers race for each of 16 fresh keys, all at once, which are then deleted. Two winners end the controller before it changes the store.

**Test.** `a_server_that_lets_racing_writers_both_win_is_found_out`, on a mock. No real server with the flaw was tried.

**Cost.** 48 requests before a controller first leads, which take 2 s on SeaweedFS. A follower could make them while it follows, but does not yet. A narrow race can still slip through, so the manual says what S3 must promise.

**A first design that failed** (9990bd5a) had eight writers for each of four keys in turn. On SeaweedFS a first start then took 36 s, and two takeovers 60 and 105 s, so `collect` gave up in
`on_etcd_and_s3_every_episode_gets_one_right_verdict_whatever_dies`. That test had taken 150 to 200 s before it ever failed, which we put down to crowded cores.
The losers of a race wait for its lock, each longer than the last: 2.0, 4.5, 7.8 and 12.1 s. One key with eight writers took 12 s, eight with three 4.5 s, and 16 with two 2.1 s.
Fewer writers for a key may miss a narrow race more often. The mock now never answers a third writer.
