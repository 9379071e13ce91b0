# SIGHUP left a hold's command running, and `run | head` its batch

**Found by** the tester of the clients, a model, as leads.

- **Cause:** Commands caught only SIGINT and SIGTERM, and only those cancelled a batch with no name.
- **Fix:** SIGHUP is an interrupt for every command that catches those, unless it was ignored at the start, as under `nohup`. A broken pipe cancels `run`'s batch if it has no name.
  A search saves all its findings though its reader has gone, and an error that cannot be printed is no panic.
- **Test:** `loose_ends::a_hang_up_ends_the_command_of_a_hold_unless_it_is_ignored` and `a_run_whose_reader_has_gone_cancels_only_a_batch_with_no_name`.
- **Cost:** A dropped terminal now cancels a batch with no name, and the exit code is 130.
- **Left:** SIGKILL and SIGQUIT still leave a hold's command running.
