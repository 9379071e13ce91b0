# Checkpoints need more open files than the manual says

- **Found by:** A tester, a model.
- **How it shows:** On a host with the 8 open files for each member that the manual asks for, a long run silently stores no checkpoint, and loses all its progress with its host.
- **Cause:** In crates/host/agent/src/node/trunks/periodic.rs:85 reserves no descriptors (read). A save takes a throwaway fork of each guest, and opens each member's output files (capture/spool.rs:48). The agent hits EMFILE at each try, and says so only in its own log, at INFO. With 50 members, limits of 400 to 610 stored none, and 640 stored all.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a checkpoint must fit in what the farm has reserved for the run, or the report must say that the run has none. An agent should never run itself out of descriptors beside other clusters.
- **Test:** [its reproducer](../../reproducers/open/checkpoints-need-more-open-files-than-documented.sh).
