# Small slips of backups and tokens

**Found by** a model that tested the store, restores and backups. Each was seen once, or read from the code.

**Cause.** A multipart upload that was completed and answered with 500 failed a whole backup. `token list` showed tokens of an earlier farm's token. A backup could be restored onto itself. A restore from a machine whose date was behind could get too low an epoch. `up` exited if its deleted farm was restored under it.

**Fix.** An object's copy is tried three times. A token's record has its authority. A restore refuses a place that is or holds a backup. A halt carries the position that was seen, and the next restore goes past it. A deleted folder no longer counts as `--forget-farm`.

**Test.** In turn: `a_copy_outlasts_an_upload_whose_completion_is_denied`, `tokens_of_an_earlier_farms_token_are_not_listed`, `a_restore_replaces_neither_a_backup_nor_a_farm_that_has_only_tokens` and `an_epoch_gives_up_only_what_came_before_it_or_was_shown_to_it`. The last slip has none.

**Cost and limits.** Tokens that 9b1f49ad made have no authority, and stay listed.
