# A run passed with only an `anytime_` command that never ended

**Found by** a model that tested verdicts. The command was killed at the end, and had checked nothing.

**Cause.** A command became an assertion only as it ended, and nothing asked whether any had.

**Fix.** In [the ledger](../ledger.md), some command other than a `first_` must get to its own end.

**Test.** `compose::ledger::a_driver_must_run_and_some_command_must_end`.

**Cost.** A template whose only command is an endless monitor is `incomplete`, even if that makes assertions. An `eventually_` that is `true` mends it.
