# pytest's boots used up a team's cap

- **Found by:** The tester of clients, which was a model.
- **How it showed:** Under a cap of 4, a serial suite erred from its fourth episode on.
- **Cause:** Every boot was kept for the whole session.
- **Fix:** A boot goes once no later test has its mark. If a start or a fork finds no room, the other boots go and it is tried again.
- **Test:** `test_shared_farms.py`, `test_more_boots_than_the_teams_cap_fail_no_test`.
- **Cost:** A boot that made room is repeated, with its `setup`.
- **Rejected:** Either half alone. The first fails for marks that take turns, and the second keeps room from other workers and batches.
