# `retry` said `fixed` of programs that it had seen fail

**Found by** a model that tested the fixes to findings.

**How it showed.** A fix closed half of a bug's time. Shifted runs failed, and were dropped since the old programs failed too.

**Cause.** A shift was not known to be allowed past the sweep's own reach, after a set-up, or beside a fault of the file's.

**Fix.** The search's own window holds, and the file's faults stay where they are. Outside that window such a run gives `no_verdict`.

**Test.** `findings::a_retry_counts_from_each_runs_own_setup_and_uses_all_of_a_searchs_time`, and `evidence::half_a_fix_is_none`.

**What is left.** With written faults and no `fork_at`, an earlier time at which both programs fail still gives `fixed`, if no time before it is survived. A restart before the first write fails many a correct program.
