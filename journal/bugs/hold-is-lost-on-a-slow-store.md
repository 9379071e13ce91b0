# A hold was lost on a slow store

**Found by** a model that tested the store.

**How it showed.** With 1 s for each request to S3, on a busy farm, `hold` stopped its command and exited with 3.

**Cause.** Each reply has a reading, and so waits for up to two commits, of two requests each. The command's lease is 5 s. The reply that grants the hold comes as late.

**Fix.** The leader renews a hold while its grant waits, and once more as it answers. A renewal with `Prefer: return=minimal` has no reading, and waits neither for a commit nor for the leader's own lease, since its success is the agent's word. `hold` asks for that, and goes on renewing until its release is answered.

**Test.** `a_hold_is_kept_while_its_grant_waits_for_the_store`. That a renewal waits for no commit was seen only with the reproducer, at 1.3 s for each request, which is too bound to real time to keep.

**Cost and limits.** A leader that has been replaced can pass such a renewal on until it finds that out, even for a token that has just been revoked. The first version waited for that lease, and still lost the hold: at 1.3 s for each request a commit takes three, so the lease is never fresh. Python has a lease of 20 s, and renews as before.
Renewing every 0.5 s was built earlier, and did not help. A lease of 20 s was rejected, since a command would run on for that long after its hold had gone.
