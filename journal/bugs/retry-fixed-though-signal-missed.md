# `retry` said `fixed` though the signal found no process

**Found by** a model that tested trunks. The new worker had another name, so no run had the fault.

**Cause.** A retry's faults are optional, and it asked only whether their time had come.

**Fix.** It asks [whether the run met them](retry-fixed-before-the-restart.md), which a fault that did nothing fails.

**Test.** `no_fix_is_shown_by_runs_that_missed_a_fault_or_its_line`.

**Cost.** Such retries exit 3.
