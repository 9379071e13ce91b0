# Six small slips of the page

- **Found by:** The tester of the page, which was a model, in Chromium.
- **How it showed:** Filters refused `ok-3` and `night-2@operator`. A typo in Compare cost the view. A reader was offered `replay`. History cut causes short. A long member's name squeezed the log on a phone. Unknown paths gave JSON.
- **Cause:** Filters matched the stored names and not those shown. The rest were oversights.
- **Fix:** Each is mended where it showed.
- **Test:** `test_page.py`, `test_filters_take_the_names_in_view_and_a_typo_costs_no_view` and `test_a_log_is_searched_as_it_is_shown_and_fits_a_phone`.
- **Left as it was:** To compare with a batch of a team that the viewer cannot see gives "Not found".
