# An action that stopped its server never counted

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** `redis-cli shutdown` exited with 137, and the run was `incomplete`.

**Cause.** The exit of a member's command killed every process but a client's.

**Fix.** It spares a fault's commands too, except in a container. See [faults that have an id](../fault-identity.md).

**Test.** `an_action_outlives_the_server_that_it_stops` in `fault_courses.rs`.
