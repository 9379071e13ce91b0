# A mount that nothing names hid a batch at the first start after the upgrade

**Found by** a model. A farm was begun on the bare mount point, and the mount hid its batch.

**Cause.** 4f9a60a0 left no note, and the mount was in neither `fstab` nor a unit. An explicit step was twice rejected since it breaks scripts.

**Fix.** A controller begins a farm only with `--new-farm`: [Beginning a farm](../beginning-a-farm.md). `up` needs the flag in a folder that is there and empty.

**Test.** `an_empty_store_becomes_a_farm_only_by_a_flag_of_that_day`. It fails on 9b1f49ad. The earlier script could not run once `up` refused, so this replaces it.

**Cost and limits.** `up` still begins a farm in a folder that does not exist. If that is beneath such a mount point, and no note knows of it, nothing stops that.
