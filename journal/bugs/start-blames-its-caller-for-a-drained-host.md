# `start` blamed its caller if the only host that fitted was drained

**Found by** the model that mended [moves](../moves-that-keep-their-cluster.md). Another model showed it.

**How it showed.** Of two hosts, the one that could run the program was drained. `start` exited with 2, and gave the other's advice to `chmod` the program.

**Cause.** `start FILE` asked one host, and took its refusal for the farm's. So it could fail beside an open host that fitted, too. Only a saved cluster was offered to others.

**Fix.** Both try up to eight hosts. If they lack one of the hosts' own programs, and one that is drained, away or full could not be asked, the error names it, and the exit code is 3.

**Test.** `a_start_is_bad_input_only_once_every_host_has_refused_it`.

**Cost and limits.** A misspelt program gives 3, with the same advice, while a host is drained.

**What failed.** A model that tested this fix found that its first version gave 3 for every refusal, such as of an upload or of another build's saved cluster. Those give 2 again, and so does a saved cluster whose CPU only a drained host has.
