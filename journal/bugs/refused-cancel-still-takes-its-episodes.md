# A refused cancel still took its episodes

- **Found by:** The tester of the operator's tools, a model.
- **How it showed:** `cancel` failed while S3 was down. The batch went on and finished, but its running trunk's 20 branches were `incomplete`, since "its batch was cancelled".
- **Cause:** Hosts were told to cut off their clusters before the cancel was committed, and no later leader can undo that. `rm` of a caller's cluster likewise ended its guests first.
- **Fix:** Both wait for the commit. So does storing an ending that speaks of a cancel.
- **Test:** `no_host_hears_of_a_cancel_or_a_removal_that_is_not_committed`. The tester's script passed too.
- **Cost:** Guests run on for one commit longer.
