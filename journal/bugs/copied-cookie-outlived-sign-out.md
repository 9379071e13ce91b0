# A copy of the cookie worked after Sign out

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** It was seen once, and had no script.
- **Cause:** A session was only its cookie, and signing out only had the browser drop that.
- **Mended:** The leader records the sessions that have signed out, in one key for each token. Past 100 the token's oldest sessions all count as ended, so a loop cannot grow the state.
- **Cost:** Everybody signs in once more after the upgrade. With no leader, the browser drops its cookie and shows an error.
- **Left:** A restore brings back the sessions that ended after its backup.
- **Test:** `teams::signing_out_of_the_page_ends_every_copy_of_that_cookie_and_no_other_session`.
