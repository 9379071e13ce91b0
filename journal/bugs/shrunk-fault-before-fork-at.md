# Shrinking moved a fault before `fork_at`

**Found by** a model that tested trunks. A finding had a fault at 1 s, with `fork_at` at 60 s.

**Cause.** A fault followed its cue anywhere in the run, and moves were checked only against `limit`.

**Fix.** A shrinker has bounds: the sweep's time and members, or for `shrink` the run's first fork. Cues are looked for within them, and no
edit may leave them.

**Test.** `no_try_has_a_fault_before_the_fork` and `no_fault_follows_its_cue_before_the_fork_or_to_a_member_that_is_spared`.

**Cost.** One more stored field.
