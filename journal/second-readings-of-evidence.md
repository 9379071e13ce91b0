# Second readings of the tests of evidence, and of those that moved to the Kubernetes table

The reader was a model that wrote none of these changes. It ran the tests of evidence and the first of the kubeadm tests, and only read the others.

| commit | test | ruling |
|---|---|---|
| 4a3fc836, 2517ab09, 336903bd, d39650af, 4bed04d5 | | They only add tests. |
| ce36ecfd | `with_no_api_server_the_nodes_disks_tell` | **As strict.** Its old trigger, a crash and then a start that has not ended, is still there as `once`, and must still be named with the log of the crash. A loop whose last start has ended must be called crashing. |
| 4c86db7f, 7795cc99 | `a_kubeadm_cluster_keeps_its_timers_and_services_in_two_branches_and_in_a_replay`, with `pods.py` | **A little looser.** Every check and window is the same under kind's names. But the fault came after the fork by two constants of the example, and now does so only while the table starts its test after 50 s. If it came first, both branches would lose power and pass. The test now requires that just the branch `partition` is healed. |
| 4c86db7f, 7795cc99 | `a_kubeadm_cluster_pulls_from_its_registry_and_a_go_test_hits_its_pods`, with `shop_test.go` | **As strict, with c6391bfa.** The same six tests must pass. Its image no longer comes from a registry member, and its pods no longer use the plugin `bridge`. `a_late_node_pulls_through_a_mirror_and_is_upgraded` has both. |
| 4c86db7f | `test_cluster.py` | **Stricter.** Its assertions are the same, it waits for the install in place of 60 s, and it gains a test. |
| 4c86db7f | `checks/main_job.py` | **As strict.** Only the member's name differs, and it still counts six outputs that end with `PASS`. |
| 7795cc99 | the other examples, the hunts and `benches/suite.py` | **As strict.** They keep their faults and checks. `helm.toml` kills its node 20 s after the install, in place of 30 s after the install began, and still asks ten times 100 s after the install. |
| 96395d5a | the limit for a hang of `the_table_` | **Stricter.** It is ten minutes in place of an hour. |
| c6391bfa | | It only adds a test. |
