# A replay of another version waited for a drained host

- **Found by:** The tester of clients, which was a model.
- **How it showed:** It had not ended after 25 s.
- **Cause:** Any refusal waited for every host that had not refused.
- **Fix:** A recording that is damaged or another version's is refused for good by the first host.
- **Test:** `long_waits::a_replay_that_every_host_must_refuse_waits_for_no_drained_one`.
- **Cost:** None that was measured.
