# `forward` died at about 270 connections

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** With the usual soft limit of 1,024 descriptors, a pool of connections ended the command. Some clients saw a clean, empty reply.

**Cause.** Only nodes raised that limit. A failed `accept` ended the command. A table of sockets that could not be opened counted as empty, and that refusal came before the socket was set to end in a reset.

**Fix.** The command raises the limit, and goes on after a failed `accept`. The listener has the linger time of 0, so every connection has it from the start.

**Test.** `streams::a_forwarder_takes_all_the_descriptors_that_it_may_and_outlives_their_end`. The tester's script fails on 8d9fc9c and passes now. **Cost:** none.
