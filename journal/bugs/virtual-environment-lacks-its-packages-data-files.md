# A virtual environment lacked its packages' data files

- **Found by:** The tester of the boundary of the user's machine, a model. No release had it.
- **How it showed:** A wheel's `data_files` in `.venv/shop` were missing in the test, with no word.
- **Cause:** Only eleven known folders of an environment were sent.
- **Fix:** So is each file that a package's `RECORD` names. The same tester saw git refuse a project under `GIT_LITERAL_PATHSPECS`, which is now removed from git's variables, and has no test.
- **Test:** `an_environment_has_the_data_that_its_packages_installed_and_no_other_file_there`.
