# A `TestCase`'s skip hid a broken assertion

- **Found by:** A tester of Compose projects and pytest, a model.
- **How it showed:** A method that broke an assertion and then skipped itself, or was an `expectedFailure`, left pytest with 0.
- **Cause:** Such a method returns as usual, so the check ran and raised. Pytest then put the stored skip in that exception's place, and the teardown took the test for failed.
- **Fix:** If the report is not of the check's own exception, the teardown checks again.
- **Test:** `test_a_testcase_that_skips_itself_hides_no_crash`.
- **Cost:** None.
