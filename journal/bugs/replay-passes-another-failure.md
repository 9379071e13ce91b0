# A replay that broke another assertion counted as exact

**Found by** a model that tested trunks. After a folder's list had changed, the replay failed for another reason with the same digest, and
exited 1.

**Cause.** What members write to the file of assertions was in no trail, and the endings were compared only by outcome.

**Fix.** Those bytes are in the trail, with their times. Exits were there already, so that covers every reason that a member can give.

**Test.** `what_a_member_asserts_is_in_its_runs_digest`.

**Cost.** The digests of runs that assert have changed.
