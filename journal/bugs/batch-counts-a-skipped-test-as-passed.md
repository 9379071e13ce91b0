# A farm counts a skipped test as passed

- **Found by:** The tester of suites, which was a model.
- **How it shows:** The totals of a batch, on the web page and in the API, count a test that its runner skipped among the passes. The command's summary, JUnit and the test's own page say that it was skipped.
- **Cause:** A skip is a `pass` whose record has a certain assertion. A batch's totals are kept by outcome alone.
- **Why it is open:** A new outcome, or a new count, changes the farm's stored log and the API. No verdict or exit code is wrong.
- **Test:** [its reproducer](../../reproducers/open/batch-counts-a-skipped-test-as-passed.sh).
