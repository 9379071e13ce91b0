# A deletion that is held up for over half a minute outlasts a restore

- **Found by:** The model that [made a restore wait for deletions](deletion-on-its-way-lands-after-a-restore.md).
- **How it shows:** A mock of S3 holds a deletion until the restore has ended. `collect` then names the result as missing, and exits with 3. The backup still has it.
- **Cause:** Nothing calls a request back, and a restored object has its old name.
- **Fix:** A restore into a bucket that has had a farm also writes each object under `twins-1/<epoch>/`, which no earlier request can name. A twin stands in for a missing object in reads, listings and signed URLs, and is deleted with it. The next restore deletes earlier twins.
- **Test:** `a_deletion_that_lands_after_a_restore_takes_nothing_however_often_that_happens`.
- **Cost:** Such a restore writes the whole backup while the farm is down, and what it restored takes twice the room until retention deletes it. Until then each listing and each miss takes a second request.

| rejected | why |
|---|---|
| Twins only of what is missing or listed as being deleted | The state lists no deletion of an upload or a stray, and a restore in between erases the list. |
| New names alone | Every reader of the bucket would need the new layout. The wait of 30 s stays for the same reason: it keeps `v1/` whole by itself in all but the rarest case. |
| Copying a twin back when its object is missed | That write would race with a real deletion. |
