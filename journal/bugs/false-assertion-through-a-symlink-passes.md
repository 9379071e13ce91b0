# A false assertion passes if `sdk.jsonl` is a link to another name

- **Found by:** The tester of the fixes to verdicts, a model. Another wrote the script.
- **How it shows:** `/logs/sdk.jsonl` is a symbolic link to `today.log`. A false `always` is appended to it, and the episode passes. With no link it fails.
- **Cause:** Outside `$ANTITHESIS_OUTPUT_DIR`, [a file is known by its name](broken-assertion-in-sdk-jsonl-passes.md), which here is the target's. Hard links, a rename of the open file, and stores through a mapping were missed too.
- **Fix:** The mark is on the file, in `vfs/sdk_files.rs`. It is set when one of the names leads there: at an opening, a link or a rename. The last 64 symbolic links with such a name are followed again at each of those, since a logger writes `today.log` by that name.
  A mapping that can be stored to is a debt. When it ends, the lines that changed are read and the debt is met.
- **Rejected, by argument:** To refuse the mapping would break sound programs. To compare the file at each call costs its size each time.
- **Cost:** With such links, each opening for writing resolves them. Not measured.
- **Not covered:** A link in an image that no program ever follows, and a mapping made before the file got the name.
- **Test:** `a_false_assertion_counts_by_any_name_of_its_file_and_through_a_mapping`.
