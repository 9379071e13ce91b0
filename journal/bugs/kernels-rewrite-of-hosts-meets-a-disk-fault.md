# The kernel's own rewrite of `/etc/hosts` counted as meeting a fault

**Found by** a tester of the latest fixes, a model.

**How it showed.** A run passed though no program had written under its `fail` fault.

**Cause.** [Renewing the file](restarted-service-keeps-its-changed-hosts-file.md) used a program's way of writing.

**Fix.** It is replaced beneath the file system, as `corrupt` does it.

**Test.** `compose::services::writing_those_files_anew_meets_no_fault_of_the_disk`.

**Cost.** If the file had an unflushed append, the journal is committed at the restart.
