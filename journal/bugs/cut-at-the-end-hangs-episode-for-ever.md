# A cut between agents as an episode ended hung it for ever

**Found by** the tester of the core, a model.

**How it showed.** The episode never got a verdict, long after the link was back.

**Cause.** The token's holder sent the last stop and closed. Its peer, bound by its vote, sent nothing, so never saw that the stream was gone.

**Fix.** Streams between agents have TCP keep-alive every 3 s, and break after 150 s of silence. The peer then fails as having lost a host, and the episode runs again.

**Test.** The reproducer, which needs a firewall, is in `reproducers/mended`.

**Cost.** A caller's spread cluster now fails after a cut of 150 s, where it might have outlived one of 15 minutes.

**What failed, or was rejected.** With keep-alive alone, the retries all fell into the same cut, and used up the episode's attempts. That took the mend of [brief-cut-between-agents-loses-episodes](brief-cut-between-agents-loses-episodes.md) too.
