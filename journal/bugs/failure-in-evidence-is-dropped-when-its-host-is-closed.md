# A failure was dropped when its host was closed for a file that it never used

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** Another batch got a host closed while failures there collected evidence. They ran again and passed.
- **Cause:** Closing a host voided all its runs, and skipped the weighing of what each had missed.
- **Fix:** A failure on a host that is closed for a file stands, unless the run itself missed a file that most hosts have. See [the design](../failures-stand.md).
- **Test:** `it_stands_though_its_host_is_closed_for_a_file_that_it_never_used` in `placing/tests/failures.rs`.
