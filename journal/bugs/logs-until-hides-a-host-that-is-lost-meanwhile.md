# `logs --until` hid a host that was lost as it began

- **Found by:** The tester of the clients, a model, in [an earlier fix](logs-of-a-lost-cluster-look-whole.md).
- **How it showed:** An agent was killed while the command began. It printed only the other host's lines, and exited with 0.
- **Cause:** The command judged the loss from a record that it had read before. The reply's header told of it, but the Rust client dropped that, and stopped at the first late line, before the cut that also tells.
- **Fix:** As in Python, the client always reads the header, and puts an error after the last line that it gives. The flag by which the command asked for that is gone.
- **Test:** `lost_output::readers_get_what_is_left_and_hear_of_the_rest_all_through_the_loss_of_a_host`. Without the fixes it was only seen to fail for [its other bug](logs-are-refused-as-a-host-is-lost.md). The tester's script failed 3 runs of 3 before, and passed after.
- **Cost:** None.
