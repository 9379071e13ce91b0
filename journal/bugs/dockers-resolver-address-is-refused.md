# Docker's address for its name server was refused

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** `resolver 127.0.0.11`, as nginx is often set up, found nobody.
- **Cause:** The name server answered only at 127.0.0.53.
- **Fix:** It answers at both.
- **Test:** `dockers_name_server_knows_only_the_services_that_have_not_stopped`.
- **Cost:** None.
