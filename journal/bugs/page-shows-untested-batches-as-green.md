# The page showed untested and cancelled batches as green

- **Found by:** The tester of the page, which was a model, in Chromium.
- **How it showed:** A sweep whose faults never acted, and a batch that was cancelled half way, had green ticks. A cancelled search kept "4 still running".
- **Cause:** History looked only at the verdicts that there were, and a search's last status was stored before its runs were stopped.
- **Fix:** Each column has its batch's conclusion, a batch's view gives the reason, and passes get no tick while their batch lacks verdicts. A cancelled search counts its last runs as cut off.
- **Test:** `test_page.py`, `test_what_tested_nothing_is_not_green` and `test_a_batch_says_what_it_waits_behind_and_is_not_green_once_cancelled`.
