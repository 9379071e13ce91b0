# The page's search of a log read its colour codes

- **Found by:** The tester of the page, which was a model, in Chromium.
- **How it showed:** It missed text with a code in it, and matched codes that were not shown.
- **Cause:** Codes were dropped after the match.
- **Fix:** They are dropped before it.
- **Test:** `test_page.py`, `test_a_log_is_searched_as_it_is_shown_and_fits_a_phone`.
