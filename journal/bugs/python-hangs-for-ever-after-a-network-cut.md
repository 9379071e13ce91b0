# Python's `wait` never returned after a cut of the client's network

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** After a cut of 16 s, `wait()` still waited 150 s later, though the cluster had ended.

**Cause.** The controller hangs up after 12 s, and its reset was lost in the cut. The client has no time-out for a reply, and sent no keep-alive probes.

**Fix.** Its sockets are probed every 5 s, and a request that only reads is sent once more even with one controller. So `wait` gives the verdict, and a request that changes something raises.

**Test.** [`reproducers/mended`](../../reproducers/mended/python-hangs-for-ever-after-a-network-cut.sh). **Cost:** a cut of over 35 s ends a request with an error.
