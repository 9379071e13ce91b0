# A forked child hung as it left a `forward` block

- **Found by:** A tester of the Python client's recent fixes, which was a model.
- **How it showed:** After `os.fork()` in the block, a child that called `sys.exit` never ended. On 82a61bc it ended, and released its parent's hold.
- **Cause:** The child unwound its parent's blocks. It waited for the lock of a file that the parent's relay thread was reading. Past that, it would have removed the cluster and the temporary farm's folder.
- **Fix:** A block is cleaned up only by the process that began it, and the relay reads the bare descriptor.
- **Test:** `test_a_forked_process_that_leaves_its_parents_blocks_ends_none_of_them`.
- **Cost:** None known.
