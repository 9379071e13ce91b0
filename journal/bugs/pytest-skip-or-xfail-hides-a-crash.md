# A skip or an `xfail` hid a crash

- **Found by:** The tester of clients, which was a model.
- **How it showed:** pytest exited 0 though a member had crashed before the test skipped itself.
- **Cause:** The fork was judged only if the body returned.
- **Fix:** Its teardown judges unless the test is reported as failed.
- **Test:** `test_unseen_failures.py`, `test_every_cluster_of_a_test_is_judged_however_the_test_ends`.
- **Cost:** None that was measured.
- **Left as it was:** An `xfail` mark with no `raises` expects any failure, and so a crash too.
