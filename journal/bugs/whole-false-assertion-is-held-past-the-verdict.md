# A whole false assertion was held past the verdict

**Found by** a model that tested assertions. A thread wrote a false assertion whose first key was `ts`, while a sibling had a list open. The episode
passed, 6 times of 6. 3f80cef brought this in.

**Cause.** The object could be an item of the sibling's list, so it was held. Only a known first key released it. A held line also took the time of
the sibling's last piece, so it never counted as stalled.

**Fix.** A known key releases a whole object wherever it stands among the object's own keys. A whole object that is still held keeps its own time.

**Test.** `a_whole_check_counts_at_once_wherever_its_key_stands`.

**Cost.** A held object is parsed once more. Not measured.

**Left.** By the code, a whole check stays held if the threads have also written text that is no object, and the joint reading is still sound. That gives
`incomplete` after 1 s, and can pass if the verdict comes sooner.
