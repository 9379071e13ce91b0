# A `run` that waited over a restore missed a failure

- **Found by:** A tester of the operator's tools, which was a model.
- **How it showed:** A backup from earlier in a batch was restored while its `run` waited. That printed "21 passed" and exited with 0, and the farm had 20 passes and a failure.
- **Cause:** The restored store numbered its verdicts anew, and the failure got a number that the client had passed. A pass that came twice made up the count.
- **Fix:** The client gives each episode's verdict once. One that comes twice shows the new numbers, and it then reads from 0 again. A whole batch has one verdict for each episode, so any that is missed makes another come twice.
  If the batch is not whole, the count is short, and the command says so.
- **Considered:** Comparing the last verdict at each new connection misses a change among earlier ones. Reading from 0 after every break might never finish on a bad link.
- **Left:** An episode that ran twice counts with the verdict that the command heard first, and the farm keeps the second. The command exits with 1 if either is a failure.
- **Test:** `late_requests::a_reader_misses_no_verdict_that_a_restore_has_numbered_anew`.
- **Cost:** Under 100 bytes of the client's memory for each verdict, by the types' sizes.
