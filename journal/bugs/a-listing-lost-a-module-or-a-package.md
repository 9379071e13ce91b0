# A listing lost a module or a package

- **Found by:** A tester, who compared runs of `lockstep test` with runs outside.
- **How it showed:** `--each` passed with a module that cannot be imported, if a script lost pytest's exit code. It also passed with a failing Go package whose `TestMain` sends its output to `/dev/null`.
- **Cause:** Neither listed a test, and only a listing that was empty as a whole was refused.
- **Fix:** Such a module or package is one test.
- **Test:** `forks_of_pytest_agree_on_a_sets_order_and_no_script_hides_a_broken_module` and `go_loses_no_package_that_hides_its_output_and_runs_no_test_outside`.
