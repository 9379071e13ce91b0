# `hosts` left out a cluster whose episode could not be read

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** After a new leader began with the objects' files away, a draining host showed no clusters, though one still ran on it.
- **Cause:** Such a cluster is kept apart from the others, and only those were counted.
- **Fix:** It counts on each of its hosts that is not lost.
- **Test:** `surroundings::a_host_counts_a_cluster_whose_episode_is_away`.
- **Cost:** None.

**Since then,** a model saw that it still counted after its agent had started again without it, so a drained host never looked empty. It now counts only until its host connects without it. The same test shows that.
