# A todo test of Node.js was a failure

- **Found by:** A tester of the clients, a model.
- **How it showed:** Node.js exits with 0 and the episode passes, but `--junit` has a failure, so CI is red. Beside a real failure, `failures` lists the todo test as a cause, under the `spec` reporter too. Under TAP it is rightly left out. 9b1f49ad does the same.
- **Cause:** Its JUnit case has `<skipped type="todo">` and then `<failure>`, and `parse` in `record/src/cases.rs` lets the latter win. `Runners::node` ignores the closing `# TODO`.
- **Fix:** A case with `<skipped type="todo">` stays skipped, and the `spec` report of a test with a `#` after its time is not read as a failure.
- **Test:** `cases::tests::only_a_todo_test_may_fail` and `last_words::tests::a_todo_test_of_node_is_no_failure`. The tester's script passes too.
