# A cluster of `start --until` could not move before that time

**Found by** a tester of the farm, a model.

**How it showed.** SIGTERM to its agent failed it, beside an idle host.

**Cause.** The stops that were booked for its checkpoints counted as callers' requests.

**Fix.** They do not. The new host takes no checkpoints.

**Test.** `move_hindrances::a_cluster_moves_before_it_has_reached_the_time_that_it_was_started_for`.
