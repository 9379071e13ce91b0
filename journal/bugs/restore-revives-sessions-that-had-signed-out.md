# A restore revived sessions that had signed out

- **Found by:** A model that read the manual's promises.
- **How it showed:** The manual said so, for a store that was lost.
- **Cause:** Only the store remembers sign-outs.
- **Fix:** A session that began before the last restore has ended. The restore's date counts only up to the start of the leader's term, so a machine whose date is ahead locks nobody out.
- **Test:** `a_restore_ends_the_sessions_from_before_it_and_no_later_ones`.
