# A search of a Kubernetes episode killed the registry

- **Found by:** A tester of suites for kind.
- **How it showed:** With no `[[sweep]]` in the file, the search's summary had `kill: 1 of kind-control-plane, 1 of registry`. Under kind, images are on the nodes, and no such fault exists.
- **Cause:** Only a sweep that is read from the file was told which members to leave alone.
- **Fix:** `lockstep search` gives such an episode a sweep with the same members as one in the file would have. A search that is submitted through the API with no sweep still hits the registry.
- **Test:** `a_search_leaves_the_registry_alone_unless_its_sweep_names_it`.
