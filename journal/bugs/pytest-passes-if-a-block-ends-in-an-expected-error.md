# pytest passed if a block ended in an expected error

**Found by** the tester of the clients, a model.

**How it showed.** In `with pytest.raises(ConnectionError), cluster.forward(...)`, a broken assertion ended the cluster and so reset the connection. The test passed.

**Cause.** A report counted as told when `ClusterEnded` was made. The block's end turned that into a note, and the thread that renews holds dropped it.

**Fix.** Neither counts as telling.

**Test.** `test_unseen_behind_an_expected_error` in `test_unseen_failures.py`. **Cost:** none.
