# `exec` failed for a server of datagrams, or a loop with a log

**Found by** the tester of the fixes to verdicts, `retry` and clients, a model.

**How it showed.** `program &` gave 255 after 60 s for a UDP server, a server behind two filters, and a loop whose output went to a file. None lost a byte, and 9b1f49ad gave 0.

**Cause.** [The signs of a daemon](../output-after-an-exit.md) were too few.

**Fix.** A datagram socket with no peer is a sign, and so is a standard output that is no pipe. Chains of filters are followed.

**Test.** `a_server_of_datagrams_and_a_loop_with_a_log_are_daemons_and_a_child_of_su_is_none`.

**Cost.** What such a program later prints on its standard error is dropped, with the notice.

**What failed, or was rejected.** A silent client that keeps both pipes still fails its `exec`, since nothing tells it from a child that has more to say. The changelog has the step.
