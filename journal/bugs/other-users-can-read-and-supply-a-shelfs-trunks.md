# Other users could read and supply the trunks on an open shelf

**Found by** a model that read the journal.

**How it showed.** On a shelf whose folder was already there and open to others, as `mkdir` or a restored cache leaves it, snapshots had the mode 644, and any file was used.

**Cause.** Only a folder that Lockstep made was private.

**Fix.** Snapshots have the mode 600. None is used that is a link, or that another user owns or can write. The seal already ties a snapshot to its label, so an edited catalog cannot swap two. The shelf of uploads is not used if others own its folders or can write to them.

**Test.** `on_a_shelf_that_is_open_to_all_no_other_user_can_read_a_snapshot_or_supply_one` and `a_shelf_that_others_can_write_to_is_not_used`.

**Cost and limits.** Users who share a shelf each boot for themselves. Whoever supplies a copy of the shelf, as a CI cache does, is still trusted. A farm's stored trunks are sealed with its token, and still not encrypted.

**What failed, or was rejected.** A key beside the shelf would be copied with it, and one elsewhere would end caching in CI. Encrypting a farm's trunks would leave the same secrets in its uploads and recordings.
