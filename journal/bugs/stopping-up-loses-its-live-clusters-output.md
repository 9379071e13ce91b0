# Stopping `lockstep up` lost its live clusters' output

- **Found by:** A tester of 38a5cfa4, a model.
- **How it showed:** After SIGTERM to `up --data` and a new start, live clusters had no output and no `results`.
- **Cause:** `up` killed its agents.
- **Fix:** A lasting `up` stops its controller, writes a byte to each agent's pipe, and gives them a minute to end those clusters and leave their records. A pipe that only closes still ends an agent at once, so that a farm which was killed can start again.
- **Test:** `a_lasting_local_farm_that_is_stopped_keeps_its_clusters_files` in `handovers.rs`.
