# A false assertion passed in a file that another service had renamed

- **Found by:** A model that tested the fixes to verdicts.
- **How it showed:** An open file on a shared volume became `sdk.jsonl`, and its later lines did not count.
- **Cause:** [The fix for links](false-assertion-through-a-symlink-passes.md) marked a file only at this kernel's own calls.
- **Fix:** Each write looks at the name again.
- **Test:** `a_file_is_heard_that_another_service_has_renamed`.
