# Workers' forks took cubic time

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** Lesser. 800 `with cluster.fork()` in a pool of two take 172 s, and took 15 s before 214ac94f.
- **Cause:** Each `note_fork` appended the source's watch with all its `copies`, and `gather` unpickled the whole file from its start.
- **Fix:** That part of 214ac94f is undone.
- **Test:** None was added: the code that was slow is gone.
- **Cost:** [A worker's cluster that has no block](pytest-misses-a-forked-workers-cluster-with-no-block.md) is not judged.
