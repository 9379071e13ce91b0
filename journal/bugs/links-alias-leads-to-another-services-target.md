# A link's alias led to another service's target

**Found by** the tester of the clients and connectors, a model.

**How it showed.** With `db1:db` in one service and `db2:db` in another, each reached both databases.

**Cause.** The alias became a name of the target, for all. Docker's `Sandbox.ResolveName` looks among the asking container's own links first, and then passes over others of that name. No engine was run.

**Fix.** A service has `links`, from which the agent makes the names that it alone is told. `Episode::forget_marks` folds them back, so that a batch of format 3 still equals its file.

**Test.** `a_links_name_is_known_only_to_the_service_that_has_the_link`, and `version_3_had_a_link_as_an_alias_of_its_target`.

**Cost.** One more field in an episode. Stored episodes keep their shared aliases.

**What failed, or was rejected.** Lines in `/etc/hosts` need no field, but some programs ask only the name server. A link to replicas gives all of them, where Docker keeps whichever one Compose listed last.
