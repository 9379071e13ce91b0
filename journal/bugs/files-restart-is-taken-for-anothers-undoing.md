# A file's `restart` was dropped as the undoing of another's fault

- **Found by:** A model that read the code. Another showed it.
- **How it showed:** A guest crashes a service and then asks for a quiet spell. The file's later `restart` never happened, and the run passed. A drawn stop that was left out took the file's `restart` in the same way.
- **Cause:** Faults that were left out or undone early were kept in one list, with no author. Whatever would undo one of them was dropped, with no entry in the ledger.
- **Fix:** The file's undoings match only the file's faults, and drawn ones only drawn faults. Guests' and callers' faults are not listed. A file's undoing still acts if it ends something that one of those has in force.
  A `heal` or the like that comes in a quiet spell has nothing to undo, and is waived.
- **Tests:** `the_files_restart_is_not_taken_for_the_undoing_of_a_guests_fault` and `…_of_a_drawn_fault_that_was_left_out`.
- **Cost:** None known.
