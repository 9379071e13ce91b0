# `results` under a mount were left out with no notice

**Found by** a model that tested clients. So were those in `/run` and `/dev/shm`.

**Cause.** The end of an episode powered each member off, which drops its mounts, and collected afterwards.

**Fix.** It halts them instead: processes end, and files and mounts stay as programs last saw them.

**Test.** `results_are_collected_from_mounts_and_those_that_the_kernel_makes_up_get_a_notice`.

**Cost.** One more message from the agent to its own guests. A result whose write-back had failed now holds what reads showed, and not the
disk's zeroes.
