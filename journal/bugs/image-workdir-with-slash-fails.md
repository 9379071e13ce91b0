# An image's `WorkingDir` of `/app/` was `cluster-failed`

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** The episode was tried four times, and exited with 3.
- **Cause:** The agent held the image's settings to the episode file's rules, as an error of its own.
- **Fix:** `WorkingDir` and `User` are tidied, and what still breaks a rule is the image's fault. A full disk while its folders are made is the
  host's, and is no longer passed over.
- **Test:** `archives::settings_are_read_as_runtimes_read_them_or_are_the_images_fault`,
  and `images::a_disk_that_fills_while_an_images_folders_are_made_gives_no_verdict`.
- **Cost:** None.
