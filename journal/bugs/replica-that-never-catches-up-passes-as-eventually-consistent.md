# A replica that never caught up passed as eventually consistent

**Found by** a tester, a model.

**How it showed.** A replica's final read lacked 90 of 100 elements after two minutes. The run passed if the primary was
read after it.

**Cause.** Only the very last read owed anything, and the workload read one node.

**Fix.** Each node's last read owes what has settled, in sets and in logs. The workload reads every node that answers.
See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `each_nodes_last_read_owes_what_has_settled_whichever_comes_first` and
`the_last_reads_go_to_every_node_and_wait_for_none_for_ever`.
