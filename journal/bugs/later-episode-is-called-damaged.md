# A later release's episode was called damaged

**Found by** the tester of the new store, a model, on e4bbbaf0.

- **It showed** with the command of 4f9a60a0 on today's farm, as "it is damaged: unknown field `mute`". Today's would have said the same of the next format.
- **Cause:** The version was checked only once every field had been read.
- **Fix:** It is checked as it is read, and is written first. The earlier command cannot be mended, so the changelog says to upgrade it.
- **Test:** `results_of_a_later_release_are_refused_by_their_version_whatever_else_is_new`.
