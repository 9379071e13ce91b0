# A controller on a wrong bucket led a second farm

**Found by** a model that tested the store, restores and backups. Restarted with a mistyped prefix and no `--data`, it confirmed a batch that was gone once the flag was put right.

**Cause.** Its only note was filed under the store's name, and no note meant a first start.

**Fix.** A controller begins a farm only with `--new-farm`: [Beginning a farm](../beginning-a-farm.md).

**Test.** `an_empty_store_becomes_a_farm_only_by_a_flag_of_that_day`. It fails on 9b1f49ad.

**Cost and limits.** A note by token and URL, as the tester proposed, is not needed beside that.
