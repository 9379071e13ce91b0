# A status or a fault hung as a command ended on a spread cluster

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** Beside one `exec` on a paused cluster with two hosts, a status gave 503 in 3 rounds of 22, and a fault waited in 11 of 143, until the cluster next ran.

The command's end overtook the request's stop. **The cause, the fix, the test and the cost** are those of [overlapping commands](overlapping-execs-hang-a-spread-cluster.md).
