# A hang-up, or Ctrl-C on `run | tee`, saved only the first running episode

**Found by** two testers, both models: that of the project's record, and one of the latest fixes, as `interrupt-with-a-dead-output-saves-one-episode`.

- **It showed** as 1 folder of 4, or of 12, when the interrupt also took away the reader of the output. On a temporary farm the rest was lost. A bare `kill -HUP` saved all.
- **Cause:** Printing the first verdict failed, with EIO or EPIPE, and that ended the loop that saves.
- **Fix:** Once `run` or `replay` is stopping its batch, it keeps the first error of printing for the end, and goes on saving.
- **Test:** `reports::an_interrupt_saves_every_running_episode_though_nothing_can_be_printed`.
- **Cost:** None known. Not measured.
- **Left:** A verdict that fails to print before the signal arrives still ends the command at once, as under `| head`.
