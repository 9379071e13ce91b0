# A deletion that is held up for over half a minute outlasts a restore

- **Found by:** The model that [made a restore wait for deletions](deletion-on-its-way-lands-after-a-restore.md).
- **How it shows:** A mock of S3 holds a deletion until the restore has ended. `collect` then names the result as missing, and exits with 3. The backup still has it.
- **Cause:** Nothing calls a request back, and a restored object has its old name.
- **Why it stays:** Any wait has an end. That entry has the other designs.
- **Test:** `reproducers/open/deletion-that-is-held-up-outlasts-a-restore.sh`, which is expected to fail.
