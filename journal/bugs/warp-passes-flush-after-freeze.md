# After a freeze, warps passed a flush that was in flight

**Found by** a model that tested the core. One came during the freeze, and one after the thaw.

**Cause.** A frozen member said that it had no flush, since it would not wake to say that the flush was over.

**Fix.** It reports the flush, and wakes at its end.

**Test.** `no_warp_passes_a_frozen_members_flush_and_they_go_on_after_it`.

**Cost.** The rest of a slow flush takes real time, though its member is frozen.

**Not taken.** Stopping the flush for the whole freeze would stop every warp until the thaw, which may never come.
