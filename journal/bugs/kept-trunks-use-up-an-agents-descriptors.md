# Kept trunks used up an agent's descriptors

**Found by** a model, the tester of the core under faults.

**How it showed.** Under a limit of 1,024 open files, about 30 small episodes each left a kept trunk. One of 30 members, alone on the host, was then `cluster-failed`.

**Cause.** Kept trunks were capped only by memory and members, and the agent offered its descriptors as if they held none.

**Fix.** They are counted as clusters are. Before a part is prepared or forked, and as a trunk is kept, as many go as it takes for all to fit the offer.

**Test.** `kept_trunks_give_their_descriptors_to_a_cluster`.

**Cost and limits.** Under a low limit fewer are kept. [Their processes](kept-trunks-use-up-an-agents-processes.md) have a cap of their own.
