# A moved farm's old store serves on once it has taken work

- **Found by:** A model that tested [the fix for a trial's agent](agent-from-a-trial-restore-halts-the-real-farm.md), with which it came.
- **How it shows:** A controller is left on the old store, and accepts a batch after the restore. An agent of the moved farm then dials it, and is turned away. It goes on confirming batches that the moved farm never has.
- **Cause:** Two histories have gone on from one backup, and each leader takes its own for the farm.
- **Fix:** That is just how the real farm looks beside a trial, so the fix for that was undone. Both are halted, which loses nothing.
- **Cost:** A drill that shares an agent with a sound farm stops it, until `restore --as-it-is`.
- **Test:** `reproducers/mended/old-store-that-took-work-after-a-move-serves-on.sh`.
