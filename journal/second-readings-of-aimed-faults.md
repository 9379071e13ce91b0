# Second readings of the tests of aimed faults

All three changes are in 1bd590a1, beside the code that they test.

| change | ruling |
|---|---|
| `a_search_leaves_the_registry_alone_unless_its_sweep_names_it` calls `Sweep::new` in place of `give_default_sweep` | As strict. It asserts the same members for the same two files. The function that it called is gone, and a search's default sweep takes its members from `Sweep::new`. Neither version runs a search, so neither would see one that stopped using that function. |
| `busy_peers` and `all_actions` in `names_and_paths.rs` became `pub` | As strict. Nothing else in that file changed. |
| `a_search_finds_the_fault_that_needs_the_leader_and_shrinks_to_it` counts the faults in `branch.toml` | The test is new, and its first version, which failed on the wording of the summary, was never committed. So the two cannot be compared. As it stands it is strict enough: the summary must name the leader's action, and the shrunk file must have exactly one fault. |
