# A backup took another URL for a local folder

**Found by** a model that tested the store, restores and backups. `gs://bucket/monday` became `./gs:`.

**Cause.** All that did not begin with `s3://` was a folder.

**Fix.** A place that looks like any other URL is refused, for controllers and restores too.

**Test.** `a_url_is_not_taken_for_a_folder`. It fails on 9b1f49ad.
