# Many followers of a log stopped an agent

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** 540 followers left the agent no thread for its own work.
- **Cause:** Each kept a blocking thread for as long as it followed, and three files for each member.
- **Mended:** A follower [has a thread only while it reads](../one-caller-against-all.md), and a file only during a read. Past 32, followers take turns at looking. Callers' streams may have a fifth of the agent's descriptors, and more are refused.
- **Cost:** With 2,000 followers on a host, each looks every 1.25 s at best, and not every 20 ms.
- **First try:** One count for all teams, which let one take all of an agent's streams. Each now leaves a quarter of what it finds.
- **Test:** `stalled_callers::readers_of_a_live_cluster_hold_up_nobody_else`.
