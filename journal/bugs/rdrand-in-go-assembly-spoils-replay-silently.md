# `rdrand` in Go assembly spoiled a replay, and the report did not say so

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** A Go program with `RDRANDQ` in a `.s` file was called replayable, and its replay differed.
- **Cause:** Go's symbols were passed over, since its compiler makes no telltale.
- **Fix:** They are searched like any others. A stripped program still has the table for its stack traces, which names every function.
- **Test:** `telltales::so_does_one_in_go_assembly`: plain, stripped, and position-independent.
- **Cost:** An agent searches each Go program once, at about 1 ms for each megabyte of code. It was not timed anew.
- **Left:** A stripped program of Go 1.26 or later that the system's linker has linked. Its table does not say where its code starts.
