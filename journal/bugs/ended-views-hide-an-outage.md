# Views of what had ended hid an outage

- **Found by:** The tester of the page, which was a model, in Chromium.
- **How it showed:** They never said that the farm was down, "Every verdict" never refreshed, and `up` came back on another port.
- **Cause:** Only a view with a live part asked anything, and port 0 was drawn anew.
- **Fix:** The others ask `/alive`, the list of a running batch's verdicts is live, and `up` tries its last port first.
- **Test:** `test_page.py`, `test_an_ended_batch_tells_of_an_outage_and_of_its_expiry` and `test_a_followers_page_outlasts_a_change_of_leader`.
- **Cost:** An empty request every 2 s from each such view that is visible.
