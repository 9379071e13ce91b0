# A lock that was held briefly looked always held (narrowed)

- **Found by:** The tester of the core, which was a model.
- **How it showed:** A worker held a lock only around a clock reading, and a `trylock` or a spin lock waited for over 3 s.
- **Cause:** A thread pays where its burst ends, which was inside the lock. Splits came only in spells, seconds apart.
- **Fix:** A thread that another has found paying is split steadily, for a thirtieth of its member's CPU time. A thread that waits for the only CPU
  counts as due at the end of the slice. The longest of 20 waits is now 60 to 160 ms. Each spin that outlasts its charge earns one more split of such a thread.
  For a spin lock that took the longest wait from 42 to 184 ms down to 11 to 90, over 12 runs each. No test holds that figure, since it follows the host's load.
- **Test:** `paying_afterwards::a_lock_that_is_held_briefly_can_be_had`.
- **Cost:** Up to 3% of the real time of members whose threads compute beside each other, by its budget. That is lost in a crowded machine's noise:
  kubeadm's power loss took 183 s, and 214 s beside it in a build without these mends.
- **Tried, and left:** Linux takes 0.2 ms, so the case stays open. The kernel cannot tell a failing `trylock` from a heartbeat, and a split for each
  wake-up would take several times the real time.
