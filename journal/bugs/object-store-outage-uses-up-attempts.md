# An outage of the object store used up attempts

**Found by** the tester of the operator's tools, a model.

**How it showed.** With S3 down for 32 minutes, an episode whose file had yet to be fetched got `cluster-failed`.

**Cause.** Each fetch that gave up counted towards the 30 attempts.

**Fix.** A store or a controller that is out of reach uses no attempt, and is not listed in the report. The batch backs off. A file that was away for only a moment counts as the farm's fault too. The script's short form passed before this too, and its long form was not run.

**Test.** In `farm/placing/tests.rs`: `no_number_of_broken_links_or_outages_uses_up_an_episodes_attempts`.

**Cost.** None.
