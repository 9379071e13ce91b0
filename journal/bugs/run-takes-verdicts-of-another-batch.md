# `run` took the verdicts of a later batch of the same name

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** `run bad.toml` exited with 0 after its batch was deleted and the name used again.
- **Cause:** Requests, and the controller's own stream, named a batch by its name alone.
- **Fix:** Each reply about a batch has its date of submission in a header. The client sends that back, and another batch answers 404. A stream checks
  it after each reading.
- **Test:** `streams::a_command_that_waits_for_a_batch_does_not_take_another_of_its_name_for_it`, end to end.
- **Cost:** One header. A script that does not send it is as exposed as before.
