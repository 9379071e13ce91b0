# A shutdown of a service ignores its stop signal

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service whose first process tells its worker to finish on `SIGQUIT` lost that worker's last write, though it stops cleanly under Docker.
- **Cause:** A service was shut down as a machine is: every process got `TERM`, and had 90 s.
- **Fix:** The first process gets the service's `stop_signal` or its image's, the others end with it, and the grace is `stop_grace_period` or 10 s. A service waits for dependants that are shutting down. Stored episodes are stopped as before.
- **Test:** Those of `compose/stops.rs`. They follow Docker's documented behaviour, since no Docker could be run here.
- **What failed, or was rejected:** By argument: to put the service's grace into the fault as the file is read. A written file omits a grace of 90 s, so it would have read back as 10 s. A shutdown's grace is optional instead.
  To stop dependants that no fault names was rejected too, since a test of `db` going down needs its clients up.
