# A controller that starts before its mount stays down

- **Found by:** A tester, a model.
- **How it shows:** A controller whose `--objects` is a folder on a share that is not mounted yet exits with 2, and the packaged unit never starts it again after that code, so the farm stays down when the share is back.
- **Cause:** Read. crates/cli/src/nodes/place.rs, `make`, reports a folder that it cannot make as bad input, and packaging/systemd/lockstep-controller.service has `RestartPreventExitStatus=2`. `may_pass` in controller.rs covers only the port.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a store's folder that cannot be made or read yet is waited for, or at least gives a code that the unit restarts on.
- **Test:** [its reproducer](../../reproducers/open/controller-that-starts-before-its-mount-stays-down.sh).
