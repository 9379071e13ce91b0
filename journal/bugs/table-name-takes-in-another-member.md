# The table `db` took in a separate member `db3`

- **Found by:** The tester of the network, which was a model.
- **How it showed:** In a guest's or a caller's fault, packets crossed a partition and a member that was not named was killed.
- **Cause:** Tables were guessed from the digits of members' names.
- **Fix:** Each member keeps its `table`, and `branch.toml` writes it. The guess is left only for episodes that were written without it.
- **Test:** `files::a_one_line_fault_takes_a_tables_members_and_no_others` and `files::tables_that_were_not_stored_are_guessed_from_their_numbers` in
  the episode crate.
- **Cost:** A stored field, and a key of the episode file.
