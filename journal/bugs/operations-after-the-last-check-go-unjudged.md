# A member's operations after the last check go unjudged

- **Found by:** The histories' author, a model.
- **How it showed:** A member in the background read a set without its element, after a check, and the episode passed.
- **Cause:** Only a request or an exit with 0 led to a check, and only a member's first operation had to be covered by one.
- **Fix:** At the verdict, each such member asks for a check if it has recorded more. A line that no check has covered is no pass. While the episode waits for that, a failure after the verdict does not count.
- **Test:** `what_any_member_has_recorded_by_the_verdict_is_checked`.
