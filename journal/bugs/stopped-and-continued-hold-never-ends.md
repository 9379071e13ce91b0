# A `hold` that was stopped and continued as it began never ended

- **Found by:** A tester of [the fix that added the guard](killed-group-of-hold-leaves-a-daemon.md), a model.
- **How it showed:** Under a stream of SIGSTOP and SIGCONT to the group, one `hold` in 14 to 56 never ended, so its cluster never warped again.
- **Cause:** The stop reached the guard just before its `setsid`, and the group's SIGCONT came after.
- **Wrong guess:** We had seen that window, and took it for too narrow to matter.
- **Fix:** The starter continues a guard that it finds stopped. While the starter runs, its group is not suspended.
- **Test:** `mishaps::a_hold_ends_though_its_guard_was_suspended_outside_its_group`.
- **Cost:** None.
