# A host that lacked a program failed most of the queue

- **Found by:** A tester of the farm under load, a model.
- **How it showed:** One host of four had no `seq`, and failed 57 of 60 sound episodes. `hosts` said `up`, and `failures` named no host.
- **Cause:** A host checked only each member's own command, and a `fail` was final.
- **Fix:** [Other hosts are asked](../sick-hosts.md) for the files that a run lacked, and a host that most differ from is closed. None of the 60 fails.
- **Test:** `sick_hosts.rs`, among both the end-to-end tests and the controller's.
