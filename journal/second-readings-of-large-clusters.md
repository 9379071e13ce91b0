# Second readings of the tests of large clusters

The reader was a model that wrote none of these changes. It read each, and ran the unit tests of the agent, the world, the device and the controller.

| commit | test | ruling |
|---|---|---|
| 73f85c30 | the limit on members, in `small_files.rs`, `files.rs` and the Kubernetes table's tests | **As strict.** Each count is as far past the new limit as it was past the old one. |
| 73f85c30 | `a_long_log_is_compact_and_keeps_its_newest_warps_in_bounded_space` | **As strict.** The log's bound is the same, and nothing is taken off the folder's size any more. The page's 304 KiB now hold for the blocks of eight members, where they held for 250. A larger cluster takes more, by design. |
| 35d07c09 | the tests of the post, the window, the switch and placing | **As strict.** They pass new arguments, and expect the same. The unknown member went from 999 to 9999, and so is still past the table's end. |
| 35d07c09 | `window_model` and the protocol's model | **As strict.** The old scenarios have no early packets and one zone. A send now counts as a flight for the base latency only if the kernel notes it so, which excuses fewer unlogged gaps. `fly_towards` excuses only the flights of real packets. There is a new check that a member's fault can be on time. |
