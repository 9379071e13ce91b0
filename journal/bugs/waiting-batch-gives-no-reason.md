# A batch that waited gave no reason

- **Found by:** The tester of the page, which was a model, in Chromium.
- **How it showed:** Behind other work, its cap or `--jobs` it said nothing, while its team saw "0 clusters running", and the cores of `up` once for each host.
- **Cause:** `waiting_for` is only for what is not plain business, and the Farm view added up the viewer's own teams.
- **Fix:** A batch has `behind`, which is worked out when it is read. The view counts all teams' clusters, and the machine of `up` once.
- **Test:** `test_page.py`, `test_a_batch_says_what_it_waits_behind_and_is_not_green_once_cancelled`. The reason "other work" has no test.
- **Rejected:** To use `waiting_for`, which `run` prints at each change, and a temporary farm takes for a sign of being stuck.
