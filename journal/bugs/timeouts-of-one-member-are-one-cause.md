# All timeouts of one member are one cause

- **Found by:** The model that mended [the grouping of failures](../sets-of-failures.md). Another model showed it.
- **How it shows:** One driver hangs after `the election is stuck`, and another after `the backup is stuck`. `failures --against` says that the second is not new. If they exit with 1 there, it is.
- **Cause:** A timeout's cause leaves out the member's last line.
- **Fix:** The last line is a part of the cause. A member that still goes round a loop may stand anywhere in it, so the loop's longest regular line serves.
  `retry` takes any hang of that member for a recurrence, since one more log line must not pass for a fix. A mute of the line alone mutes no hang.
- **Test:** `findings::a_hang_at_another_step_is_new`, and a unit test in `hang.rs`.
- **Cost:** One bug that hangs a driver after any of three lines is three causes, and a shrink must meet the same one. Stored timeouts have no line, so each is new once after the upgrade.
- **Rejected:** Letting a stored timeout with no line stand for a new one. A hang before any output would then hide every later one.
