# `retry` says `fixed` of a shrunk written fault beside a drawn one

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it shows:** A failure needs the file's own partition and a drawn freeze, and `shrink` shortens both. The time-out is raised from 5 s to 15 s, and `run` still fails, but `retry` says `fixed`. Of the run before the shrink it says `still_fails`.
- **Cause:** [The file's own faults are tried as written](retry-runs-a-trunks-faults-without-their-branch.md) only if the plan has no drawn one. Beside drawn faults they stay as the shrink left them.
- **Fix:** None: it is open, and was found too late for an attempt. The drawn faults could also be laid over the written ones, where a sweep allows the two to overlap.
- **Test:** `reproducers/open/retry-says-fixed-of-a-shrunk-written-fault-beside-a-drawn-one.sh`, which is expected to fail.
