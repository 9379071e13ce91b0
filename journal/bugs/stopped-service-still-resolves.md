# A service that had stopped still had its names

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** The name of a Compose service that had exited or was off still resolved.
- **Cause:** A kernel was told all names once, as it booted. Docker's `Sandbox.DisableService` removes a stopped container's. No engine was run.
- **Fix:** Each change of a service's life that stops or starts it is told to the other services' kernels, and a boot has the list.
- **Test:** `dockers_name_server_knows_only_the_services_that_have_not_stopped`.
- **Cost:** Each such change wakes every service.
- **What failed, or was rejected:** Dropping the names during a restart policy's wait too, as Docker does, made a sound client a second crash loop in a test of 9b1f49ad. Dropping reverse lookups broke another test.
- **Not covered:** Those two. Also a service that has yet to start has its names already, plain members keep all names, and so do episodes that 9b1f49ad stored.
