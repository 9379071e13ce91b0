# Five small slips in causes and JUnit

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** A piped `go test` lost its failed case; an assertion that broke second was new; a JUnit file needed `.xml`; two packages were one; a search's folder had a rate of 100%.
- **Cause:** Each went by something beside the point: an exit code, an order, a name, or a count of folders.
- **Fix:** Go's results always count, an assertion goes by its message, a file by its content, a test by its whole package, and a finding by its search's counts. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `failures::junit_has_a_members_failed_tests_however_its_command_ended`, `failure::tests::an_assertion_is_the_same_if_another_broke_first`, `cases::tests::a_file_of_any_name_keeps_its_accents_and_packages` and `findings::what_a_search_found_is_not_new_the_next_night_and_its_folder_has_its_counts`.
