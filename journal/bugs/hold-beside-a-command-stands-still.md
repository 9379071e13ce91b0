# A hold stood still once another caller's command had ended

**Found by** a model, by reading.

**Cause.** A paused cluster runs while a command is open. Python's `hold` saw it running and did not resume it, and it paused with the command's end.

**Fix.** The agent keeps such a cluster running for a hold that begins in that time, and pauses it after the last. Python reads the state after its hold has begun.

**Test.** `test_a_hold_that_begins_beside_a_command_runs_on_after_it`.

**Cost.** One more request for each Python hold.

**Rejected.** Always resuming: the client could not know whether to pause at the end, and a pause would stop the other caller's command.
