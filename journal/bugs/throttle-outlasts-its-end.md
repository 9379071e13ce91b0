# A throttle outlasted its end

- **Found by:** The tester of the network, which was a model.
- **How it showed:** A job was still stalled 3.3 s after a throttle of 1,000 had been lifted.
- **Cause:** Work is multiplied when it is charged, and what was owed stayed so.
- **Fix:** Easing a throttle scales down all that is owed: threads' charges, tabs, the rest of a leg, and a charge that a handler has put off.
- **Test:** `paying_afterwards::a_lifted_throttle_slows_nothing`.
- **Cost:** The recording's format changed.
- **Tried, and left:** Scaling up for a harder throttle was argued. That work is already done, and a command's skew, which is a charge, would grow to
  seconds.
