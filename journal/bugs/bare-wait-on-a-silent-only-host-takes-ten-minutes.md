# A bare request hears of a stalled only host after ten minutes (open)

It is the price of [keeping the clusters of a lone controller that is cut off](lone-controller-of-one-host-cut-off-loses-started-clusters.md). A leader that hears no host and no new request cannot tell
a stalled host from its own cut, and fences nobody for ten minutes. The command and the Python client ask `/healthz` each second, so only a program with one bare request waits so long.

Counting an open request as heard was tried there, and lost clusters behind a stalled relay, which keeps both connections open and acknowledges keep-alives. So did fencing at once.
Waiting costs only time, so it stays. Any second request ends the wait within 12 s.
