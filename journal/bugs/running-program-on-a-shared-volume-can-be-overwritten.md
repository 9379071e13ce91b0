# A running program on a shared volume could be overwritten

**Found by** a model that tested Compose files, images and volumes. It died of `SIGBUS`, where Linux gives the writer `ETXTBSY`.

**Cause.** Each kernel counted only its own runners and writers.

**Fix.** Members tell each other which files they run or have open for writing. The lease's holder tells with its other changes, and any other at once.

**Test.** `a_program_is_not_written_while_it_runs_nor_run_while_it_is_written`.

**Cost.** A writer's close without the lease sends a message at once. Not measured.
