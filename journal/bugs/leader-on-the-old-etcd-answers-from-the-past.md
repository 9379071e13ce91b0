# While controllers moved to a new etcd, the leader on the old one answered from the past

**Found by** the tester of the operator's tools, a model.

**How it showed.** It listed a deleted batch, and lacked a confirmed one.

**Cause.** It looked for a later claim only after a lapse, and its own etcd never let it lapse.

**Fix.** A leader looks at the log's next number each second, and a successor waits 4 s. One that has been superseded stays out for 30 s.

**Test.** `an_idle_leader_notices_a_successor_on_another_store`.

**Cost.** Two looks a second. The two sides take turns until the move is done. A leader that has its own etcd and cannot reach the objects still answers.

**What failed, or was rejected.** Making the lease depend on that look would stop a farm whose S3 takes 2 s to answer.
