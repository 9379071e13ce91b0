# A search with many mutes stalled the leader

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** With 100 patterns, other teams' requests waited up to 20 s each.
- **Cause:** Each pattern was compiled for each message of each failure, under the farm's lock.
- **Mended:** A process compiles a pattern once. The leader does that on a blocking thread as it accepts or loads a search, and holds the search's for as long as it runs. Agents and commands share the same cache.
- **Not chosen:** A plain cache, since other teams' patterns could push a search's out, and it would compile under the lock again.
- **Left:** Matching is still done under the lock, and the cache is bounded by count and not by bytes.
- **Test:** `a_pattern_that_is_held_is_never_compiled_again_and_the_rest_are_bounded`. No test times the leader.
