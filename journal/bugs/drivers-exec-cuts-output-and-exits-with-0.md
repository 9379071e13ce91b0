# A driver's `exec` cut its output and exited with 0

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A slow reader lost the end of 1,000,000 bytes.
- **Cause:** The exit gave credit for less than an enlarged pipe held, and the 5 s for children ran while the driver's own reader was slow.
- **Fix:** The exit gives credit for all that the pipes hold, and only waiting for the other member counts. Any cut but after 5 s of silence turns 0 into 255: see [the design](../output-after-an-exit.md).
- **Test:** `remote_commands::a_driver_gets_all_the_output_or_no_success`.
- **Cost:** A daemon that keeps logging to the pipes takes 60 s of cluster time, and gives 255.
