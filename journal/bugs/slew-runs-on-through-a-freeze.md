# A slew of 0.1 s ran on through a freeze, to 15 s

- **Found by:** The tester of guests and replays, a model.
- **Cause:** A slew sets the date's rate for a second, and a timer sets it anew. A frozen member's timers do not fire, so the rate stayed.
- **Fix:** A slew waits from a freeze to its thaw. The tick, the frequency and a fault's drift go on.
- **Only argued:** To work out at the thaw what each second would have gained needs a step back, by which time timers for a date may be due too early.
- **Test:** `dates::a_slew_does_not_run_past_its_end_in_a_freeze`.
- **Cost:** None that should show.
