# A search overwrote another episode's `search.json`

**Found by** the tester of the clients, a model, as a lead.

- **Cause:** The summary and its page were set aside only along with earlier findings of the same episode.
- **Fix:** Those that name another episode move to a folder of their own in `earlier/`. That episode's findings stay where they are.
- **Test:** `loose_ends::a_search_of_another_episode_keeps_the_last_ones_summary`.
- **Cost:** None.
