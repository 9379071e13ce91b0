# `exec` exited 0 with its output cut

- **Found by:** The tester of clients, which was a model.
- **How it showed:** About half of 100 lines came through a slow filter.
- **Cause:** The wait for the pipes ended 2 s after the exit, even while a child wrote.
- **Fix:** The wait goes on while output comes. Any cut but after 2 s of silence turns a code of 0 into an error: see [the design](../output-after-an-exit.md).
- **Test:** `exec_output::a_child_is_heard_while_it_writes_and_a_cut_of_its_output_is_no_success`.
- **Cost:** A daemon that keeps logging to the pipes makes `exec` take 10 s and exit 3.
- **Left:** A child that is silent for 2 s is taken for a daemon, with a notice.
