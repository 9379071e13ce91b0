# A Go test that printed PASS was said never to have ended

- **Found by:** A tester of the clients, a model.
- **How it showed:** A subtest prints `PASS`, as a checker or a helper process does. It and its parent pass. If the episode fails for another reason, `--junit` has each twice: as passed, and as the failure "it never ended". In an episode that passes they are also skipped. 9b1f49ad lists them once, as passed.
- **Cause:** `Package::add` in `last_words/go.rs` takes any such line for the binary's last, though tests are running, and `Go::add` closes the package at the next `=== RUN`.
- **Fix:** That line is taken back once a later one is about a test that was running. It is not simply ignored while a test runs, since a result that was not read would then make its test a cause.
- **Test:** `last_words::tests::a_go_test_that_prints_pass_or_fail_ends_no_package`. The tester's script passes too.
