# Ctrl-C ended the farm of `Farm.local()` while Python went on

- **Found by:** The tester of the clients, a model.
- **How it showed:** After an interrupted `wait()`, as at a prompt, the next call was refused and every cluster was gone. An open `forward` block lost its port.
- **Cause:** `up` and `forward` ran in the caller's process group, which a terminal signals as a whole.
- **Fix:** Each has a session of its own. `up` already ended when its input closed. `forward` outlived a killed caller, and now does the same, with the hidden flag `--supervised`.
  A forked process closes its copies of those inputs, which kept both alive. A block that a Ctrl-C leaves waits for the command's end, before the farm's folder is removed.
- **Tests:** `test_a_farm_and_a_block_outlast_a_ctrl_c_that_is_caught`, `test_a_blocks_port_closes_with_a_killed_test_process` and
  `test_a_forked_process_that_is_left_behind_keeps_no_temporary_farm_alive`.
- **Cost:** Ctrl-Z no longer stops the temporary farm's controller. A tester of this fix, a model, showed that a caller that was suspended for 45 s then lost its clusters.
  So a temporary farm's clusters now have no lease, which they never needed. The test is `test_a_temporary_farms_clusters_need_no_renewals`.
