# A leader that reached only etcd kept the lead, and failed healthy hosts' clusters

**Found by** the tester of the record, a model.

**How it showed.** For 20 s neither the agent nor the other controller reached the leader. Nobody took over, and the host was fenced.

**Cause.** Only the store's head decided who leads.

**Fix.** A leader that hears no host says so in the store. A controller that is being asked, and cannot reach that leader, takes the head at once and waits out the lease before it answers.

**Test.** `a_leader_that_reaches_only_the_store_is_replaced_before_it_fences_a_host`.

**Cost.** One key. The takeover takes about 5 s.

**What failed, or was rejected.** A leader that steps down whenever it loses all hosts would stop a farm of one host for 4 s each time that host died. Counting only agents' links as evidence failed: an agent first pings, and never dials a controller whose ping fails. Polling for whether a host had ever been heard missed one that was linked for 140 ms.
