# What a leader leaves half done

## The problem

An hour's soak left 8 to 26 MiB of results that no key named, and one to three `ended/` keys. A failed cluster's clock could read 0 after
a caller had been told 54 s. Each had first been given an exception in the manual, and the check's rules had followed. All three had
one cause: the leader kept a duty in memory, or in a task, that died with its term.

We had guessed that the strays were all written just before a leader lost its store. Reading the code showed five ways:

- A cluster ran and handed in its output before its placement was committed, which a leader with no store can do for 4 s.
- The deletion of a lost attempt's output was a task of the term, and was not tried again.
- A batch that was marked as removed waited for the next leader's first sweep, ten minutes later.
- In a folder, a write that was cut short leaves a file that the library neither lists nor deletes.
- A failed `start` or fork discarded a cluster that had already ended. That deleted its report and kept its key.

## Options

These were weighed on paper, and only the last was built.

1. **List all results at the start of each term, and delete those that nothing names.** It is the least code. But a controller that is
   pointed at a new store and the old bucket would delete every result at once, and a week of a full farm is a million objects to list.
2. **A marker object for each running cluster.** It adds two requests to S3 for each episode, and a lookup of verdicts by cluster.
3. **A key names a cluster for as long as it has results.** No result is written until the placement is committed, and a discarded
   cluster keeps a key until its results are gone. An episode that gets its verdict pays nothing more.

A write that a paused leader had begun can still land at any later time. No key can wait for that, so the slow sweep by age stays.

The first version did not flush a deletion in a folder. We saw that, and guessed that the store's own flush would carry it. On real machines
that lost power, 2 of 1,675 removed clusters and batches came back with no key to name them. The folder is now flushed before the keys go.

## A lost verdict that no fault run had hit

Writing that rule down showed a place where it did not hold. A prefix that ends before its fork gives one verdict to each branch, in
several commits, and its placement was deleted in the last. A leader that died in between left verdicts that pointed to a cluster that was
still placed. If its host was lost too, the next leader discarded it, and those verdicts could never be read again.

It needs two faults within a commit's time, and some 50,000 verdicts under random faults had not shown it. So the controller's tests now
stop a leader after each of its writes in turn, and have a successor finish. With the old order that test fails in a fifth of a second.

## Replies

Some handlers waited for the store and some did not: a list, a record or a log could show an ending that was not yet committed.
Every reply now waits in one place. That also made the failed cluster's clock cheap to fix. A reading from a caller's cluster is queued for the
store as it arrives, and the reply waits for it like anything else. Writes to one key now share a commit, or callers who poll one cluster would
each have needed their own.

Medians of `benches/fork.py` in ms, in three alternating runs on 8 cores of a loaded 32-vCPU Xeon VM:

| | before (71b3aed) | after (a0980f2) |
|---|---|---|
| etcd on one host | 7.4, 6.9, 7.3 | 6.8, 7.6, 6.9 |
| on four agents | 6.7, 7.2, 7.4 | 7.6, 8.2, 8.9 |

The second commit also changed how spread parts wake, so the extra millisecond on four agents may belong to either.

## Writes that land late

The output of a lost attempt or a removed cluster is deleted at once, and by the next leader if this one stops first. Only
a write that had already begun or been signed can land after that. Callers never see it. Deletions are repeated for ten minutes, and what lands later goes within a day of being `--retention` old. A search's runs that an
earlier leader stored go with their batch.
