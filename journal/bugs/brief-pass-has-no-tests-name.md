# With `--brief`, a test that passed had no name

- **Found by:** Running the conformance suite with a fork for each test.
- **How it showed:** Its line of `--json` had no `test`, and its JUnit case had the branch's name, so CI saw two names for one test.
- **Cause:** The name was read from the run's output, which `--brief` does not fetch.
- **Fix:** The command that made the branches knows their tests. `collect --brief` does not, and the manual says so.
- **Test:** `a_pass_has_its_tests_name_without_its_output`.
