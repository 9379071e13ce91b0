# The test of a forwarded reply failed once

**Found by** a run of the tests at a load of 70, by a model. 133 further runs passed, 48 of them on one crowded core.

**How it showed.** `streams::a_reply_that_was_whole_outlives_its_cluster_and_the_forwarder` got a reset.

**Cause, by reading.** The member sent 300,000 bytes and exited, which is the verdict. A channel's window is 262,144 bytes, so the rest leaves only if the caller's credit comes
within the few milliseconds that Python takes to exit. Otherwise the reply is not whole, and a reset is right.

**Fix.** The test sends 250,000 bytes. Its client still reads nothing until the forwarder has exited, so a reset at that exit still fails it.

**Second opinion,** by the tester of the record, a model: the old test was wrong, and the new one is as strict. 1 MB was reset in 1 run of 12 and 3 MB in 4, and no cut reply ended cleanly. 300,000 bytes did not fail again in 45.
