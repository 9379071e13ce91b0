# A group or thread whose weight was raised kept the debt from its old weight

Found by a model, in writing the seeded crowds. A busy group that went from weight 1 to 1000, beside one of 1000, had no CPU in the next 100 ms. Nor had a waiting thread that went from niceness 19 to 0.
a6def2a0 does the same.

**Cause.** A lead is CPU time divided by the weight at which it was had. One slice at weight 1 takes a rival of weight 1000 up to 3 s to match. A thread's lead was bounded only when it was queued, and a group's never.

**Fix.** When a weight rises, the lead is cut to what 6 ms are worth at the new weight. Writing the same weight, or a lower one, changes nothing.

**Tests.** `crowds::a_group_made_heavier_owes_little` and `a_thread_made_less_nice_owes_little` failed before. `drawn_crowds_get_their_shares` no longer idles between crowds. So changed, 60 of them pass, and failed before. None was run on Linux.

**Cost.** The waiting threads are queued again when one becomes less nice. Not measured. A group whose weight goes up and down all the time is let off a little at each rise.

**Considered.** Scaling the lead both ways. A heavy group may be far ahead of a light one in its own CPU time, and would stall for that long when its weight fell.
