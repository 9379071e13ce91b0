# `cancel --delete` did not work on a full etcd

**Found by** a reading of the journal, by a model.

**How it showed.** The request got 507, like every write.

**Cause.** Each commit replaces the head, and a full etcd takes only deletions.

**Fix.** A controller that cannot lead for that reason removes the batch from its copy in memory, claims the log's next number, and writes the changes as one entry. It then waits out a lease,
since etcd may just have been given room and a leader. Controllers that only read look at the log's next number with each request, and the next leader replays the entry.

**Test.** `a_full_etcd_says_so_and_the_farm_goes_on_once_it_has_room`, with two controllers, and `a_commit_to_the_log_alone_reaches_the_next_leader_and_overtakes_no_other`.

**Cost.** Such a removal takes 4 s. It frees nothing by itself: the batch's clusters, results and keys go once etcd has room. Each read of a farm with no leader makes one request to the object store.
