# Python's `exec` and `start` did not wait for a restart

**Found by** the tester of the fixes to moves and clients, a model.

**How it showed.** They raised at once while the only controller restarted, though `status()` waited.

**Cause.** Each starts a command, which has had no answer yet and so takes a refused connection for a wrong address.

**Fix.** A `Farm` that has had an answer waits for a ping before it starts a command.

**Test.** [Its script](../../reproducers/mended/python-exec-and-start-do-not-wait-for-a-restart.sh), which showed the bug before the fix.

**Cost.** One more request for each command.
