# `start` blames its caller if the only host that fits is drained

- **Found by:** The model that mended [moves](../moves-that-keep-their-cluster.md). Another model showed it.
- **How it shows:** Of two hosts, the one that can run the program is drained. `start` exits with 2, and gives the other host's advice to `chmod` the program. If the drained host is the only one of all, it exits with 3.
- **Cause:** The refusals of the open hosts are taken for the whole farm's. This is inferred, and was not read in the code.
- **Why it stays:** No fix was tried.
- **Test:** `reproducers/open/start-blames-its-caller-for-a-drained-host.sh`, which is expected to fail.
