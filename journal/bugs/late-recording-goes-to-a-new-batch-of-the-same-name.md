# A deleted batch's recording could go to a new batch of the same name

**Found by** the tester of the core under faults, a model, as a lead.

**How it showed.** It was not seen on a farm. Other hosts would have been told to follow another episode's trunk.

**Cause.** The task that stores a trunk's recording found its job again by the batch's name and the job's number.

**Fix.** A job notes which head it asked for, and takes no other's recording.

**Test.** `a_late_recording_is_not_given_to_a_new_batch_of_the_same_name`.

**Cost and limits.** None.
