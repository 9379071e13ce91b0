# A slow fork replied with a clock ahead of its copy's

**Found by** the tester of the core, a model.

**How it showed.** The reply said 3,918 s, and the copy's next status 3,405 s.

**Cause.** The source's lease ran out during the copying, and the reply was read from the source after it had gone on.

**Fix.** The agent renews that lease when the copying ends. If the source is still found at another reading than the fork's, the fork fails and keeps no copy.

**Test.** In `farm/placing/tests.rs`: `a_fork_fails_if_its_source_went_on_before_it_was_read`. Only the script showed the renewal: with it, the slow fork succeeded with the right clock.

**Cost.** None.

**What failed, or was rejected.** Failing alone was rejected, since a cluster that is slow to copy could then never be forked.
