# Time from set-up

With `after_setup`, an episode's faults and forks count from a moment that only a run knows. Those times and cluster times were both `u64`.
The leader compared them in two places, gave a recording one or the other as its end, and skipped a guard. That [passed failed set-ups](bugs/failed-set-up-passes-after-a-change-of-leader.md).

| option | result |
|---|---|
| Test the flag at each comparison. | That was the design, and the next comparison would forget it too. |
| A new type for every `at_ns` of an episode. | Not built. The agent, records and the search hold the same `Fault` in both times, so it would need a parameter, through about a hundred files. |
| **`PlanNs` for all that the leader keeps of branches, replicas and recordings.** | Chosen. It is stored as the same number. A reading becomes one only through `Episode::plan_time`, which needs the run's set-up, and gives nothing before that. |

The search still converts whole records as they come in, with no type to check that.

The flag also switched on the tracking of set-up, which guests can see. So converting the times [switched that off](bugs/search-from-set-up-forgets-its-faults.md).
Tracking it in every episode was considered. That adds stops at each member's start and exit, and a folder in every guest, to episodes that have no use for them.
A converted episode keeps the tracking by a `setup_wait` that never ends, which needs no new field in any stored format.
