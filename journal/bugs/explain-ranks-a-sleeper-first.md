# `explain` ranked a sleeping member above the one that cost most

**Found by** the tester of CI, a model.

**How it showed.** Its test failed in 8 runs of 40.

**Cause.** Members were sorted by the cluster time that they were charged, and short wake-ups are hardly charged.

**Fix.** They are sorted by the larger of that and their threads' host CPU time, which is the new `COST` column, and `SHARE` follows it.

**Test.** `inspect::explain_names_what_kept_the_cluster_awake_and_slack_does_as_it_says`, whose calm member is now charged more, beside 100 times as many wake-ups.

**Cost.** None.
