# A very long log in S3 stops the farm

- **Found by:** A tester, a model.
- **How it shows:** Once the log in a bucket is too long to list in 8 s, though each page comes in time, it is never trimmed again, no controller can start on it, and `backup` and `restore --as-it-is` fail too. A spell in which the bucket refuses deletions is enough, and mending that does not help.
- **Cause:** Read. crates/farm/store/src/state.rs, `list`, puts LIST_PATIENCE around all pages together. `trim` (crates/farm/state/src/writer.rs) and `load` (follower.rs) both begin with a listing of the whole log.
- **Why it is open:** No fix has been tried yet. The tester suggested this: the time limit is for each page, so that any log can be read and trimmed.
- **Test:** [its reproducer](../../reproducers/open/long-log-in-s3-can-never-be-listed-again.sh).
