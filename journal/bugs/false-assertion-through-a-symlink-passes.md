# A false assertion passes if `sdk.jsonl` is a link to another name

- **Found by:** The tester of the fixes to verdicts, a model. Another wrote the script.
- **How it shows:** `/logs/sdk.jsonl` is a symbolic link to `today.log`. A false `always` is appended to it, and the episode passes. With no link it fails.
- **Cause:** Outside `$ANTITHESIS_OUTPUT_DIR`, [a file is known by its name](broken-assertion-in-sdk-jsonl-passes.md), which here is the target's. This is inferred, and was not read in the code.
- **Why it stays:** No fix was tried.
- **Test:** `reproducers/open/false-assertion-through-a-symlink-passes.sh`, which is expected to fail.
