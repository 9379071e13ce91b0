# A failed test command was two findings

**Found by** a model that tested searches and findings. 9b1f49ad listed two causes too, but its search had one finding.

**Cause.** A command's exit is also noted as an assertion, whose message the run's reason does not quote. So it was taken for a second one that had broken.

**Fix.** The assertion of the command that the reason names is left out. A model that tested this found that a command which fails second was still another finding, so both forms now have one signature.

**Test.** `compose::templates::a_command_that_fails_is_one_failure` and `so_is_a_test_commands_exit`.

**Cost.** A command's exit codes are one cause, as an assertion's breaches are.
