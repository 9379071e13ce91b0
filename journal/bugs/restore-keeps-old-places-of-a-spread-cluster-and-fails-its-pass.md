# A restore keeps the old places of a spread cluster

- **Found by:** The tester of the farm's fixes, a model.
- **How it showed:** After a rolling drain had swapped its parts and a lost store was restored, `exec` failed and the cluster's pass was lost.
- **Cause:** The leader looks for a cluster only if a host has it that should not.
- **Fix:** None: it is open. ea5dfa4f asked every host where its clusters were, which [killed forks](leader-change-kills-a-fork-of-a-moved-cluster.md), and is undone.
- **Test:** Its script, in `reproducers/open`.
