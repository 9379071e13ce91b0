# Keeping ten million verdicts, and never deleting a confirmed one

## The problem

At 3e5d2b2 each verdict was a key in etcd for as long as it was kept. 990,000 took 204 MB, so the default quota of 2 GiB filled in
about four days at the farm's full rate, inside the default retention of seven. A full etcd refuses every put, and every commit puts
the leader's key, so nobody could lead, read or delete. A takeover read every verdict of each running batch, and etcd counts a whole
range whatever its limit, so paging was quadratic: 48 s for those 990,000.

## Chunks

A verdict has to be committed with the end of its cluster's placement, or there could be two. The object store has no such commit. We
weighed three designs on paper and built the last.

1. Write each verdict straight to an object, and commit only a count. A reader would need one request for each verdict just to learn
   its cluster, and a takeover one for each to learn what is left.
2. Gather verdicts in memory and commit a chunk at a time. A verdict would wait for its chunk before anyone could be told of it.
3. Commit each verdict as a key, as before, and pack them afterwards, a thousand to an object.

The third also needs no migration: a store of 3e5d2b2 is one in which nothing has been packed yet. Chunks are named by their digests,
since a deposed leader, or one on an older store, may pack the same numbers with other contents.

Which slots are done is a compressed bitmap in the batch's own key, stored with each chunk. We first meant to keep it in the last
chunk, but then one lost object would have stopped a running batch. A takeover reads that key and the verdicts after it.

`benches/takeover.py` put 10,890,000 verdicts in a default etcd, 990,000 of them in a running batch. Five takeovers took 3.95 to 4.18 s from
the kill to the first answer, of which 4 s is the lease. etcd's file was 214 MB, nearly all of it the last seconds' history. That was a
debug build, on a machine with a load average near 50.

**Wrong guess.** Packing first waited for the store twice for each chunk. When verdicts come faster than etcd commits them, as from a
trunk that fails before 10,000 forks, each wait is for the whole backlog, so it could never have caught up. It now waits once for all
that is due. We found this by reading, while planning the benchmark.

Followers looked at the leader's key every 500 ms, which with a lease of 4 s left nothing of 5 s for loading. They look every 100 ms.

## A full etcd

We wanted `cancel --delete` to work in a full store, and dropped it: with verdicts in objects it would free almost nothing, and what
fills etcd is history. So a controller compacts, defragments and disarms an etcd that holds only its own keys. Otherwise the farm is
read-only. That needs no leader, since a store that nobody can write cannot change, so every controller answers from its own copy.

## An older copy of the store

The older copy still has a cluster as running. Its agent no longer has it, so the leader took it for a lost attempt and deleted its
results, which the right store had confirmed.

One fix is to refuse to start on an older copy. To know that for sure, the object store would need a write before every reply. Instead,
a leader that inherits a lost cluster first looks for its ending in the object store, and adopts it. That is also right when the last
leader merely died between storing an ending and committing it, and costs one listing for each such cluster.

The other way to delete was the sweep for strays, to which every result looks like a stray if the store is empty, old or another
farm's. A counter in both stores, raised at each sweep, shows when that is so, and the sweep then leaves all that is older alone. The
price is that true strays and uploads from before that moment stay for ever.

## Digests

Output is read by its cluster's id, with no verdict at hand, and may be handed in under one leader and closed under the next. A digest
in the verdict would serve neither case. So each object ends in a digest of its own name and contents.

Checking a large object before sending it would read it twice, and outlast a client's patience. It is checked as it is sent, the stream
is cut if it is wrong, and for five seconds the leader answers the client's retry with the reason.

Deleting a verdict's results from S3 takes two requests. SeaweedFS on 2 busy cores managed only 7 verdicts a second.
