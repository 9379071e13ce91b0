# After Ctrl-C, a failure to save was not told

- **Found by:** The tester of known issues, which was a model.
- **How it showed:** `run` exited with 130 and no word, though nothing had been saved.
- **Cause:** The outcome of the saving was dropped, in searches too, and a failed cancel ended it.
- **Fix:** The error follows "interrupted". A failed cancel is told, and the saving goes on.
- **Test:** `result_folders::an_interrupt_tells_why_nothing_was_saved`.
- **Cost:** If the cancel fails, the command waits for the batch or a second interrupt.
