# A time before 1970 stopped a test

- **Found by:** The second reader of [the fix for folders' times](make-in-a-test-did-not-see-a-folders-time.md), a model.
- **How it showed:** `lockstep test` refused a project with a folder from before 1970, and said only `SystemTime must be later than UNIX_EPOCH`.
- **Cause:** The new list of times cannot hold such a time.
- **Fix:** It counts as the start of 1970, as it does in an upload.
- **Test:** `a_project_may_have_times_from_before_1970`.
