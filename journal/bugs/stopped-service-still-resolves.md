# A service that has stopped still has its names

**Found by** the tester of the clients and connectors, a model, as a lead.

**How it showed.** The name of a Compose service that has exited or is off still resolves, where Docker drops it.

**Cause.** A kernel is told all names once, as it boots. Docker's `Sandbox.DisableService` removes a stopped container's. No engine was run.

**Fix.** None: it is open. Each start and end would have to be told to every kernel. That was not tried.

**Test.** `reproducers/open/stopped-service-still-resolves.sh`.
