# `corrupt` made unrelated changes durable

**Found by** the tester of the core, a model, as a lead.

**How it showed.** A name that was never flushed outlived a power loss, if `corrupt` had hit some other file in between. So a missing flush could pass.

**Cause.** The fault makes its victim durable first, and committed the whole journal for that.

**Fix.** It commits only up to the victim's own last change. The journal is in order, so a victim with an unflushed append still takes the rest along, as its `fsync` would.

**Test.** `damage::damage_to_a_flushed_file_makes_no_later_name_durable`.

**Cost.** None.
