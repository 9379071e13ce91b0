# A spread cluster's hold replies were seconds behind its clock

**Found by** the tester of the core, a model.

**How it showed.** After its record said 1,241.5 s, a new hold and a release both said 1,237.5 s.

**Cause.** Part 0 answered from its own reading, though a part that is bound by its vote may be far behind.

**Fix.** A reply about a hold waits until part 0 is awake, and asks for that as outside input does. A renewal takes effect at once, and a release only with its reading. The protocol is unchanged.

**Test.** `callers::a_holds_readings_cover_what_its_caller_saw_even_if_the_first_host_is_idle`.

**Cost.** One round trip between hosts for each such reply.

**What failed, or was rejected.** A stop of the whole cluster would give the reading too, but waits for any fork.
