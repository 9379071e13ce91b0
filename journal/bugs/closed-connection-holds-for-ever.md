# A connection that its client has closed holds until its server closes too

- **Found by:** A tester of other models' fixes, which was a model. 9b1f49ad does the same.
- **Cause:** TCP shows a close and a half-close alike, and a client that has half closed may still wait for its reply. A server that only pushes events never reads, and so never closes.
- **Fix:** Once a client's input has ended, `forward` looks each second whether its socket still has an owner. A client on another machine shows the same when it resets a keep-alive probe, after about a minute on Linux. The agent is told, and the connection then holds nothing and runs no paused cluster.
- **Test:** `a_client_that_has_closed_holds_nothing_and_its_server_still_gets_all_that_it_sent`.
- **Rejected:** To close the channel would lose input that the server has yet to read. To take a socket that is missing from `/proc/net/tcp` for closed would let a warp pass a client that still waits, since a reading can skip entries.
- **What failed:** The first version left the end of the input unflushed while it looked, so a half-closed client got no reply. Older tests showed it.
- **Cost:** A paused cluster now pauses again a second after its client has closed, though the server may still be at work on that request. To run on until the server closes could take the cluster to its end.
