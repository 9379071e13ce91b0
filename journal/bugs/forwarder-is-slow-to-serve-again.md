# A forwarder that had run out of descriptors was slow to serve again

**Found by** a model that read the journal.

**How it showed.** [The note](../testing-one-truth.md) of 45 s was for 24 whole tests side by side. Alone, a forwarder with 100 descriptors served again in 0.1 to 0.2 s. But with 100 more clients that had waited and gone, it took 2.4 to 9.3 s, on a crowded machine.

**Cause.** It read the machine's table of sockets once for each, to learn its user, at about 90 ms a reading.

**Fix.** One reading serves all connections that were accepted before it began. The same case then took 0.1 to 0.3 s.

**Test.** `connections_that_have_waited_together_share_one_reading`.

**Cost and limits.** A client that closes in good order looks like one that has only stopped sending. So a server that never closes such connections keeps the forwarder's descriptors along with its own: one with 100 had not served again after 53 s.
