# A failing suite behind `setsid` passed

- **Found by:** A tester, a model, that tried to break 532ba5b9. No release had it.
- **How it showed:** `lockstep test -- setsid ./e2e.sh` passed whatever the script did.
- **Cause:** The fix for [a suite that ends its process group](suite-that-ends-its-process-group-fails.md) made the command the leader of a group. `setsid` forks if it leads one, and its parent exits with 0.
- **Fix:** The command joins a group whose leader is a child that has exited, so it leads none, as in a script.
- **Test:** [its reproducer](../../reproducers/mended/failing-suite-behind-setsid-passes.sh).
