# Near the process limit, `EAGAIN` depended on the host

- **Found by:** The tester of what a guest stores and computes, which was a model.
- **How it showed:** About 90 of 200 forks were refused after a child had been reaped, and replays differed.
- **Cause:** A slot stayed taken until its ending host process had been scheduled. The spare process could hold the last slot too.
- **Fix:** A fork waits for such a slot, and ends the spare if it needs that one.
- **Test:** `memory::a_reaped_child_makes_room_for_another`.
- **Cost:** One more host call as a process ends.
