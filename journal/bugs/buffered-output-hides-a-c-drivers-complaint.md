# A C driver's buffered output hid its `errx` message

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** The cause was its last line of stdout.
- **Cause:** That is flushed after the complaint.
- **Fix:** A line of stderr in the form of `err()` counts too, if only stdout follows, within 10 ms. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `last_words::tests::what_c_flushes_as_it_exits_hides_no_complaint`.
