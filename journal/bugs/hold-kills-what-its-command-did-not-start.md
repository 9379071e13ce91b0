# `hold` killed what its command had not started

- **Found by:** The second tester of clients, which was a model.
- **How it showed:** After `server & exec lockstep hold ...`, a lost hold killed the server.
- **Cause:** It killed every child of its process, and a process keeps its children across `exec`.
- **Fix:** A `hold` that begins with children, or as process 1, has a fresh process carry out its command line. It passes on interrupts and the exit
  code, and the fresh one dies with it.
- **Test:** `streams::a_hold_that_is_cut_short_spares_what_its_shell_had_started`.
- **Cost:** One more process in those cases. SIGSTOP to the outer one alone does not end the hold.
- **Tried, and left:** Sparing the children that were there at the start was argued and not built: their later orphans would be adopted too, and look
  like the command's.
