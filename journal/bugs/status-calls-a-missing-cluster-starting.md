# `status` called a missing cluster `starting`

- **Found by:** The long independent check, three times in two runs.
- **How it showed:** After a restore, a cluster that had been paused was `starting`, which broke `stops_are_exact`.
- **Cause:** By reading: since 520201c0 a cluster that its host lacks is looked for during one lease, and its parts count as preparing meanwhile.
- **Fix:** `status` waits while the cluster is looked for. That costs up to 10 s.
- **Test:** `stops_are_exact`, when a run happens to reach it. No test aims at it.
