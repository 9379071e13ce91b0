# A zstd layer that starts with a skippable frame was refused

- **Found by:** The tester of users' reports, which was a model.
- **How it showed:** A layer from `pzstd` was called damaged.
- **Cause:** Only a data frame's magic number was known.
- **Fix:** Those of skippable frames are too.
- **Test:** `archives::an_archive_in_zstd_may_start_with_a_frame_that_is_skipped`.
- **Cost:** None.
