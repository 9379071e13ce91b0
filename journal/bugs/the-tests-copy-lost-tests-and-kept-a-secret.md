# The test's copy lost tests, and kept a secret

- **Found by:** A tester, who compared runs of `lockstep test` with runs outside.
- **How it showed:** A failing test was never run if git tracked it and a pattern of `.gitignore` matched it, or if it lay behind a link out of the folder. In a folder with no `.git`, an ignored `.env` was in the results.
- **Cause:** The copy went by the patterns alone, and only in a repository. pytest passes over a broken link.
- **Fix:** `git ls-files` adds what is tracked, the patterns count without a repository, and a link to what is not sent is refused.
- **Test:** `the_copy_has_what_git_tracks_and_never_what_gitignore_keeps_out` and `a_link_to_what_the_test_would_not_get_is_refused`.
