# A `read-all` token gave its team another's uploads

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** After it had asked for another team's recording, every token of its own team could fetch that episode's files, even once it was revoked.
- **Cause:** A recording, a start and a submission each made the caller's whole team a holder of every file in the episode.
- **Mended:** A team holds only what it has sent, and the recordings of its own clusters.
- **Cost:** If such a token replays another team's episode, its team's lesser tokens collect the results without those files. The cluster is the team's all the same, so they can read what it prints, and enter it with `exec`.
- **Test:** `teams::a_token_that_reads_all_gives_its_team_nothing_by_a_recording_or_a_replay`.
