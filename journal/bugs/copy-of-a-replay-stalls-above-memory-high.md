# A copy of a replay stalled above `memory.high`

- **Found by:** The tester of the last changes to cgroups, which was a model.
- **How it showed:** A server of 100 MiB had its `memory.high` lowered to 80M, and then only slept. A fork of its replay stood still for 81 s at its next call.
- **Cause:** A replay measures nothing, so `excess_bytes` stayed 0. Once the copy measured again, all that was above `high` counted as growth.
- **Fix:** A setting makes `excess_bytes` as large as can be, and [the next look lowers it](memory-high-delays-only-the-first-growth.md) to what it finds. In a run that look comes at once, and after a replay it is the copy's first.
- **Test:** `containers::a_copy_of_a_replay_is_not_delayed_for_what_was_held`.
- **Cost:** None.
