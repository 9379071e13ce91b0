# A verdict that could not be printed ended the saving of results

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** With its pipe closed, `run` cancelled its batch and saved nothing of what was running. Ctrl-C ends a `tee`, and a hang-up the terminal, before `run` may hear of it.
- **Cause:** Only a signal that had already been seen made `run` go on after a failed print.
- **Fix:** For a batch with no name, a closed pipe stops the batch and saves its output, as an interrupt does. After any other failure to print, `run` goes on saving, and tells of it at the end.
- **Test:** `mishaps::a_run_that_cannot_print_still_saves_what_was_running`.
- **Cost:** `run | head` ends only once the cancelled episodes are saved. Not measured.
