# `network_mode: bridge` put a service on the project's network

**Found by** the tester of the clients and connectors, a model.

**How it showed.** Such a service found and reached the others, and passed where it would fail under Docker.

**Cause.** The value was allowed as one that changes nothing. Compose's `defaultNetworkSettings` gives such a service none of the project's networks.

**Fix.** They join a network `bridge`, 172.17.0.0/16, on which a service knows only its links' names. Plain members still find them by name. `network_mode` beside `networks` is refused, as by `docker-compose config`.

**Test.** `dockers_own_bridge_is_a_network_apart_with_no_names`.

**Cost.** None.

**What failed, or was rejected.** Refusing the value would have stopped sound projects.
