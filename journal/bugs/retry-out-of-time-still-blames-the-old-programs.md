# A retry that runs out of time still blames the old programs

- **Found by:** A tester of the fix for that message, a model. It is older than that fix.
- **How it shows:** With runs longer than `--for`, it prints "before: 0 of 0", or "2 of 2", and "the old programs failed too seldom to tell. Raise --runs".
- **Cause:** `Retry::status` allows only for the unfinished trials of the new programs.
- **Fix:** If any run is left, the answer is that time was up, unless the new programs have failed.
- **Test:** `retries::a_retry_that_is_out_of_time_says_so`.
