# An image in which a file replaces a folder was refused

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** umoci writes whiteouts for all that was in the folder.
- **Cause:** A whiteout's parent was walked, and made, as a folder.
- **Fix:** A whiteout of what is not there is done. So is one under a folder that the layer has replaced, which through a link would have removed
  another folder's file.
- **Test:** `archives::whiteouts_in_a_folder_that_was_replaced_or_never_there_are_done`.
- **Cost:** None.
