# `hold` ignored Ctrl-C across a cut link

- **Found by:** A tester of [the fix that has a release wait for every host](hold-of-a-running-cluster-ends-well-on-a-cleaned-member.md), which was a model. It was a regression of that fix.
- **How it showed:** With the link between two agents cut, `hold` outlasted SIGINT and SIGTERM by 149 s.
- **Cause:** It waited for the release with its handlers in place, and nothing listening to them. Until then a release had never taken long.
- **Fix:** An interrupt ends that wait too. After one in the command, the wait lasts no longer than the lease.
- **Test:** `late_requests::an_interrupt_ends_a_hold_whose_release_gets_no_answer`.
- **Cost:** Across a cut link, a single interrupt takes 5 s.
