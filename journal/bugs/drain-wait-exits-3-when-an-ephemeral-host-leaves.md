# `drain --wait` could exit with 3 when an ephemeral host left

**Found by** a model, by reading.

**How it showed.** It was not seen.

**Cause.** The host was forgotten within 250 ms of its agent's exit, perhaps before the command had seen it empty.

**Fix.** It is listed until it counts as lost, 3 s later.

**Test.** None. A command that stalls for those 3 s still exits with 3.
