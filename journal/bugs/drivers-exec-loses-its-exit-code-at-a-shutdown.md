# A driver's `exec` lost its exit code at a shutdown

- **Found by:** The tester of clients, which was a model.
- **How it showed:** It gave 255 for a command that had exited with 7.
- **Cause:** One batch is on its way at a time. The exit waited behind the last output, and the power-off dropped it.
- **Fix:** A shutdown waits until the last batch is on its way, within the 5 s that it gives to sockets.
- **Test:** `remote_commands::an_exit_at_a_shutdown_reaches_the_driver`.
- **Cost:** Such a member goes off a latency later for each batch.
- **Failed first:** To look every 50 ms, as for sockets. A driver that ended on hearing the exit then had its verdict before the reboot was over, and all five runs of the test were `incomplete`.
