# A sibling's events hid a stalled assertion

**Found by** a model that tested assertions. A thread left a false assertion cut after a comma, past 4 KiB, while a sibling wrote events with each newline
in a write of its own. The episode passed 6 times of 6, where `incomplete` was due.

**Cause.** The events joined the open line, which is looked over only as it doubles. Until then each event renewed the stalled line's time.

**Fix.** When unfinished lines are judged, the joint reading is looked over. If it is no JSON, each thread's line has the time of its own last piece.

**Test.** `a_siblings_pieces_renew_a_line_only_if_they_can_be_its_rest`.

**Cost.** The joint line is parsed when unfinished lines are judged or counted. Not measured.

**What that left.** The sibling's events were held until the joint line doubled, so the last of them could be missing. A line now notes at once when two
tokens cannot follow each other, so a second event ends the joint reading: `a_siblings_events_do_not_wait_for_a_long_line_to_double`. A lone event that
fits as the open line's next value still waits, since it may be one.
