# A whole false assertion was held past the verdict

**Found by** a model that tested assertions. A thread wrote a false assertion whose first key was `ts`, while a sibling had a list open. The episode
passed, 6 times of 6. 3f80cef brought this in.

**Cause.** The object could be an item of the sibling's list, so it was held. Only a known first key released it. A held line also took the time of
the sibling's last piece, so it never counted as stalled.

**Fix.** A known key releases a whole object wherever it stands among the object's own keys. A whole object that is still held keeps its own time.

**Test.** `a_whole_check_counts_at_once_wherever_its_key_stands`.

**Cost.** A held object is parsed once more. Not measured.

**What that left.** A whole check stayed held if the threads had also written text that is no object, or if it was the first thread's. It then had the
second of grace that is meant for a line in mid-write, and passed if the verdict came sooner. Two rules ended that:

- A check that is whole by either reading counts at once, also inside the joint line, and is never given up for a joint line that is no check.
- Only a line that is plainly in mid-write has that second. One that is no JSON, or that began before a sibling wrote stray text,
  is unchecked from its first byte, unless the text fits into it and no piece could have closed it. So is a joint line that reads as an event and has a check's fields.

The property `a_false_assertion_is_no_pass_whatever_other_threads_have_half_written` tests them, and `true_assertions_side_by_side_spoil_no_pass_at_any_moment`
guards the other side. The first found holes in first attempts: a check's end that completed a sibling's object, a sibling's brace in the middle of the
check's key, a joint line that won over a thread's own whole check, and stray text with no brace that left the check's last piece inside a string. It then held for a million cases.

**Cost.** A line that passes between threads, and that the verdict cuts after a nested object's end, is now `incomplete`. Speed was not measured.

**Not taken.** Giving no line that second would again spoil passes that the cluster's own stop cuts.
