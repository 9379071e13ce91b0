# A crash loop that is slow or cut short passes

This is what is left of [loop-of-panics-passes-a-search](loop-of-panics-passes-a-search.md). A model found it, with ten healthy set-ups and ten looping ones. All the healthy ones passed, and so did these:

| the service | why it passes |
|---|---|
| exits with 2 every 70 s, 16 times in 20 minutes | Each run of a minute counts as a recovery. |
| exits at every start for 90 s, and then a verdict member ends | Only the end of `duration` waits for a recovery. |
| does the same, and is then killed for good | One that a fault has stopped is not waited for. |

**Considered, and not built.** To count exits with no fault near them, however long each run was, would catch the first. The others need the run to go on past its verdict, or to boot a member that the file has left off.
