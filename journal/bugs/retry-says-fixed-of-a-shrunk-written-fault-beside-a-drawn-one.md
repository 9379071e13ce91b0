# `retry` says `fixed` of a shrunk written fault beside a drawn one

- **Found by:** A model that tested the fixes to `retry`. 9b1f49ad has it too.
- **How it shows:** A failure needs the file's own partition and a drawn freeze, and `shrink` shortens both. The time-out is raised from 5 s to 15 s, and `run` still fails, but `retry` says `fixed`. Of the run before the shrink it says `still_fails`.
- **Cause:** [The file's own faults are tried as written](retry-runs-a-trunks-faults-without-their-branch.md) only if the plan has no drawn one. Beside drawn faults they stay as the shrink left them.
- **Fix:** `retry` also lays the drawn faults over the file's own as they are written, and lengthens them there. Until now it lengthened no drawn fault that overlapped a written one. It does so if the failure had such an overlap, by the rule that a sweep draws by (`Span::spares`). That costs up to twice the lengthened runs, and those that restore a fault follow less of the recording.
- **Test:** `findings::a_written_fault_that_was_shrunk_beside_a_drawn_one_is_retried_as_written`, which fails without the fix. The tester's script passes too.
