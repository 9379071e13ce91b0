# A replica that filled its disk was booted again without end

**Found by** a reading of the code, by a model.

**How it showed.** By reading: a trunk's head is gone, and each replica that follows its recording fills its host's disk and is given up.

**Cause.** A follower that was lost to its host counted for nothing.

**Fix.** The loss of a trunk's only replica counts as a head's does. If there are others, a host that ran short or failed at its own work gets no more of that recording.

**Test.** `a_follower_that_fills_its_disk_does_not_come_back_there_and_the_last_one_costs_an_attempt`, of the rule alone.

**Cost.** Such attempts show in reports. A host whose disk was full for a moment helps no more with that trunk, unless it boots it anew.
