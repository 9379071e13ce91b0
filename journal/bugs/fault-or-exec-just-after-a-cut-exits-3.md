# A fault or an exec just after a cut exits with 3

- **Found by:** A model that stopped an agent, and ran each command at once.
- **How it showed:** `fault` and `exec` exited with 3 after 10 s, though the manual says that commands wait. A script that steers a cluster sends its next command in just that time.
- **Cause:** They waited only for a host that was known to be silent, which takes 3 s. Before that they were sent, and nobody could say whether they had happened.
- **Fix:** The leader first asks each of the cluster's hosts a question that costs nothing. Only a cut within that round trip still leaves a request in doubt.
- **Test:** `so_do_a_fault_and_a_command_that_come_before_the_silence_shows_and_each_happens_once`.
