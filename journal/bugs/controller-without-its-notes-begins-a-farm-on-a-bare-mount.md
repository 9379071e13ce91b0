# A controller without its notes began a farm on a bare mount point

**Found by** a model that tested the store, restores and backups. The mount then hid a confirmed batch.

**Cause.** An empty store with no note was taken for a first start, and a container keeps no notes.

**Fix.** A controller begins a farm only with `--new-farm`: [Beginning a farm](../beginning-a-farm.md).

**Test.** `an_empty_store_becomes_a_farm_only_by_a_flag_of_that_day`. It fails on 9b1f49ad.
