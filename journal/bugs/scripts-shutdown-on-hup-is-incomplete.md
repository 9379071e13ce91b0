# A script's shutdown on `HUP` was `incomplete`

- **Found by:** A model that tested the fixes to verdicts.
- **How it showed:** Python set a flag, left its loop, slept for 5 s and exited with 129.
- **Cause:** All of an interpreter's sleeps are [in one place](own-exit-soon-after-a-signal-is-excused.md).
- **Fix:** A lone thread's last wait shows a shutdown too, if it begins after the old one and within 2 s of the signal. A drain of many such sleeps is still `incomplete`, which is the lesser harm.
- **Test:** `a_script_may_leave_its_loop_for_a_hang_up_and_then_drain`.
