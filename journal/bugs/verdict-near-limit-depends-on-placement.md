# A verdict just before `limit` depended on the placement

**Found by** a model that tested recent changes to verdicts. A server exited with 3 between the judge's exit and `limit`, all within one latency. One host passed, two failed, and a
replay on the other placement changed the verdict.

**Cause.** Each part settled alone, and the server's had not heard of the judge's exit.

**Fix.** A part's record carries its verdict members' exits, and how it ends for each time at which the last may have come. `Record::merge` decides.
Unchecked lines, missed signals and late faults go by the same time.

**Test.** `what_comes_between_the_last_exit_and_the_limit_counts_on_no_placement`.

**Cost.** A part's record has one more field, which joining empties.

**Not taken.** A replay still compares only the verdict that all parts agreed on at the stop. The merged one follows from that and from exits and
assertions, which it does compare.
