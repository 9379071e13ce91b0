# Seven small answers of the clients were short or wrong

- **Found by:** The tester of clients, which was a model.
- **How it showed:** `logs` of output that was not kept exited 0. `collect ID` lacked the warp log. `collect` named the folder of `--repeat 1` otherwise than `run`. `start` dropped branches in silence. `failures` counted a copy twice. Python lacked `untested`, and refused an emoji in a fault. Later, `set_share` was seen to lift a cap.
- **Cause:** Each client worked out by itself what another already knew.
- **Fix:** `logs` exits 3 for a pass that has no member's files. `collect` asks the batch, which has `numbered`. `start` says that it starts the trunk. An id counts once. Python has the field, writes TOML's escapes, and changes only the part of a share that it is given.
- **Test:** `own_results`, and `test_commands.py`. The notice of `start` has only the script.
- **Cost:** None that was measured.
- **Rejected:** To refuse `start` of a file with branches, which is how the manual's examples are explored. `numbered` is kept out of a submission's digest, so that an earlier release's named batch can still be picked up.
