# A starting cluster was said to have ended

**Found by** the tester who reviewed the cut of `/logs`, a model.

**How it showed.** `/record`, `/logs`, `/warps` and `/output` gave 409 "the cluster has ended" while its files were on their way to its host.

**Cause.** An agent refuses alike for a part that is to come and one that has gone, and the controller passed that on.

**Fix.** `Inspector::once_started` asks again while the cluster is starting, for the record and for every stream, including `exec` and `cp`. After 15 s it gives 503, and says that the cluster is still starting.

**Test.** `lost_output::a_cluster_can_be_read_as_soon_as_it_is_listed`. **Cost:** such a request waits.
