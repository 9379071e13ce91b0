# A reason blamed a missing `setup_complete` that nothing needed

- **Found by:** A model that read the code.
- **How it showed:** A verdict before the faults said only that no member had sent it, though the run was waiting out `setup_wait`, or for a member's start. By reading, so did the timeout of a cluster that waited for no set-up.
- **Cause:** The text went by whether set-up was complete, and not by what it waited for.
- **Fix:** One function says what set-up waits for, and a timeout names that only if something counts from set-up.
- **Test:** `compose::ledger::set_up_says_what_it_waits_for`.
- **Left alone:** `setup_wait` never begins while a `kill` keeps a member from starting, so such a run times out, and names that member. To look ahead for a `restart` would make a trunk depend on its branches' faults.
