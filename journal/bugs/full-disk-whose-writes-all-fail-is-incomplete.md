# A full disk whose writes all fail made a sound episode `incomplete`

**Found by** a model that tested the fixes to verdicts and findings. It had `full = true, fail = 1.0` and a busy writer. No release had this.

**Cause.** Each key was owed, but a write fails before it asks for room.

**Fix.** With `fail = 1.0`, `full` is not owed.

**Test.** `a_disk_whose_writes_all_fail_need_not_run_out_of_room_too`. A like episode was seen to be incomplete before the fix.
