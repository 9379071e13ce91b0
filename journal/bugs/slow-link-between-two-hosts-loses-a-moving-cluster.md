# A slow link between two hosts lost a moving cluster

- **Found by:** A tester, a model.
- **How it showed:** With 2 MB/s between two agents, a cluster of 120 MB failed at the end of its agent's notice. With the link cut, it moved in seconds through the leader.
- **Cause:** The direct way was kept for as long as each 4 MiB came within 3 s, and the new host did not know the deadline.
- **Fix:** The new host is told the deadline. If the direct way would take over half of what is left, both ways run for 2 s, and the faster goes on. If neither can make it, the first try is given up for another host.
- **Not built:** Switching without a comparison loses a cluster whose way through the leader is slower still. Running both to the end halves each, if the old host's own link is the limit.
- **Cost:** The link's version is 11, so agents and controllers are upgraded together.
- **Test:** `node/ways.rs`, and [its reproducer](../../reproducers/mended/slow-link-between-two-hosts-loses-a-moving-cluster.sh).
