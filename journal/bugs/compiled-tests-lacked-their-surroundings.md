# Compiled tests lacked what Go and Cargo give them

- **Found by:** A tester, who compared runs of `lockstep test` with runs outside.
- **How it showed:** A test that a variable of Cargo's `[env]` turns on passed without running. A macro's tests, `CARGO_TARGET_TMPDIR` and `-coverprofile` failed. With `-exec`, Go ran the tests on the user's machine.
- **Cause:** Only the program, its arguments and the `CARGO_` variables were sent. A later `-exec` takes the place of Lockstep's own. By the code, a Cargo target other than the usual one had no stand-in either.
- **Fix:** The variables that the project's `[env]` names, the libraries and the folder are sent, and coverage goes to the results. Sending every variable that differs from the shell's was rejected, since a version manager may add secrets. `-exec` is refused, and Cargo has a stand-in for all targets.
- **Test:** `cargos_tests_have_its_variables_libraries_and_scratch_folder` and `go_loses_no_package_that_hides_its_output_and_runs_no_test_outside`.
