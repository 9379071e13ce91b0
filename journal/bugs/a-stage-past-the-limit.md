# A run started from a stage that lay past its limit

- **Found by:** A tester of stages, who had not written them.
- **How it showed:** After a pass, `limit` was cut to 9 s. The next run started from a stage at 11 s, and timed out with output from after its limit. Its replay had not ended ten minutes later.
- **Cause:** No key has the limit, which was safe while every trunk had a time that an episode must name. A stage comes when its step ends.
- **Fix:** A trunk serves only if it stands before the limit. An earlier stage is taken otherwise.
- **Test:** `a_stage_past_the_limit_does_not_serve`.
