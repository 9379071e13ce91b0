# Killing a member before its `start` panicked its kernel at the end

**Found by** a model that tested trunks. The episode was `cluster-failed` on every attempt.

**Cause.** The kill made the member `Off`, and only a `Waiting` one was spared the collection of `results`. It had no disk.

**Fix.** A member that has never booted is spared.

**Test.** `a_member_that_is_killed_before_its_start_has_no_results`.

**Cost.** None that is known. Speed was not measured.
