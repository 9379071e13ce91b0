# A suite that rebuilt its program passed with the first image

- **Found by:** A tester of suites for kind.
- **How it showed:** A Makefile wrote `app/bin`, which git ignores, and ran `docker build`. The test did so with other contents, and passed.
- **Cause:** Only the files that were sent to the test were compared. And `.dockerignore` was read by git's rules, so `**` and then `!src` hid all of `src`. That was read from the code.
- **Fix:** Every file that the Dockerfile copies is read just before the build outside, and again in the test. `varying_files` names the exceptions, and even those must be the same in all of a test's builds. `.dockerignore` is read by Docker's rules.
- **Test:** `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`, and the tests of `stand-ins/src/context.rs`.
