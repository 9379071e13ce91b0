# Idle time after a fault passed as busy, with no warp on record

- **Found by:** A tester, which was a model, saw 11 ms once and had no reproducer. A throttle makes it seconds.
- **How it showed:** A member that was throttled 1,000 times was frozen or crashed in mid-charge. Up to 5.7 s of idle time then passed with no warp logged.
- **Cause:** A window took each member to compute for as long as its last turn had said, whatever order was waiting for it.
- **Fix:** A member is sure to compute only until its next order.
- **Test:** `time::a_charge_that_a_fault_ends_keeps_nobody_busy`.
- **Cost:** None measured.
- **Tried, and left:** By reading, a charge that the member's own signal ends is still taken for busy until its window closes. No clock is wrong
  for that, and only the warp's record is missing. Lowering a window's busy time would need the barrier's model to allow it.
