# A `start` or `fork` that comes after its caller has gone leaves a cluster (open)

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** A proxy keeps the request of a command that is then killed, passes it on, and takes the reply. The cluster stays, and only the list has its id.
- **Cause:** The controller removes a new cluster if its caller hangs up first, and here the proxy does not.
- **Harm:** Room on a host. No other cluster changes. Python's clusters have an owner, and so go with their process.
- **Not mended:** A moment cannot tell, since no later order need come. The caller would have to confirm the reply in a second request.
- **Script:** `reproducers/open/late-start-leaves-an-unclaimed-cluster.sh`.
