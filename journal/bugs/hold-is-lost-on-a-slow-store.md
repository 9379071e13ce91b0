# A hold was lost on a slow store

**Found by** a model that tested the store.

**How it showed.** With 1 s for each request to S3, on a busy farm, `hold` stopped its command and exited with 3.

**Cause.** Each reply has a reading, and so waits for up to two commits, of two requests each. The command's lease is 5 s. The reply that grants the hold comes as late.

**Fix.** The leader renews a hold while its grant waits, and once more as it answers. A renewal with `Prefer: return=minimal` has no reading, and waits for no commit. `hold` asks for that.

**Test.** `a_hold_is_kept_while_its_grant_waits_for_the_store`. That a renewal waits for no commit was seen only with the reproducer, at 1.3 s for each request, which is too bound to real time to keep.

**Cost and limits.** A leader still answers only under its own lease, so a store that takes about 2 s for each request should still lose a hold. That was not run. Python has a lease of 20 s, and renews as before.
Renewing every 0.5 s was built earlier, and did not help. A lease of 20 s was rejected, since a command would run on for that long after its hold had gone.
