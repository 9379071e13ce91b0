# Commands on very large episodes

`benches/commands.py` times every command on a million warps, 1 GB of output and 40,000 results. The machine was a shared 32-vCPU
Intel Xeon VM under other load, and each figure is one run.

The suspects were the failure summary, `explain` and the timeline, so they were bounded from the start: the summary seeks to a member's
last writes, `explain` reads only fixed-size counts, and a picture keeps each member's first and last lines. None was the worst.

The worst was `run` with 1 GB of output: 11.3 s, of which the guest needed 1.8 s. The object store's stream of a local file hands each
8 KiB to another thread. Reading the file it already had open in pieces of 128 KiB or more brought the run to 3.4 s.

Next was `logs ID --since`, at 3.3 s for the last few of a thousand seconds: the client did the filtering, so the farm encoded every line. With
the filter at the agent it takes 0.7 s. A search in the index would make that a few milliseconds, but a line can begin before the write
that stamps it, so the reader would have to look backwards too. That is not built.
