# A paused replay hides a late difference

- **Found by:** A model, by reading. Another showed it. It is open.
- **How it shows:** A member prints 3,000 lines and then a word, which the replay prints otherwise. `replay --until` a later time exits with 0. The replay fails only if it is resumed, and never after an `exec`.
- **Cause:** A recording has at most 1,024 checkpoints of each member's running digest. It holds nothing to compare with between two of them.
- **Script:** `reproducers/open/paused-replay-hides-a-late-difference.sh`.
- **Considered, and not tried:** A mark and a time for each packet and write would make recordings, and each fork's copy of them, grow without bound.
  A copy could run on to each member's next checkpoint. For a quiet member that is the run's end, and a difference there may have come after the pause, where a user has put the pause for that very reason.
- **Drafted, and never built or tested:** Checkpoints at the 256 longest silences of each member would make a pause in one exact. For any other pause, the command and the status would give the time up to which it was checked.
