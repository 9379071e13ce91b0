# An agent of the last release joined an upgraded farm, and failed its spread episodes

**Found by** the tester of the operator's tools, a model.

**How it showed.** 40 of 40 got `cluster-failed` within a second.

**Cause.** The version of the streams between agents had been raised, and that of the link had not.

**Fix.** The link's version is 4, so such an agent is refused. A refused greeting is a lost peer, which uses no attempt.

**Test.** In `farm/placing/tests.rs`: `no_number_of_broken_links_or_outages_uses_up_an_episodes_attempts`. The script needs an old build, and was not run again.

**Cost.** Agents and controllers must be upgraded together.
