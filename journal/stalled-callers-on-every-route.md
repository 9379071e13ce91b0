# Stalled callers on every route

2,000 stalled callers of one team must leave the leader leading, and another team its verdict. `stalled_callers.rs` tests that for uploads, saved clusters that are sent, submissions,
verdicts, logs, warps, output, records and a member's small file. It has lifelines with 500 callers. The other routes were each run once by a model, with a debug build on four cores,
a limit of 20,000 open files and an agent's disk of 1 GiB. Callers had a receive buffer of 4 KiB and read only a status. The leader kept its term and its host in all.

| route | answers within 15 s | the other team's `run` | the controller's peak, MiB |
|---|---|---|---|
| `exec`; a port | 2,000 each | 0.1 s | 216; 194 |
| `wait`; `ports?until_end` | none is due | 0.1 s | 149; 136 |
| an upload of 8 MiB | 2,000 | 0.8 s | 1,658 |
| the list of clusters; failures; a recording | 2,000 each | 0.1 s | 207; 123; 163 |
| half of a `start` request | none is due | 0.1 s | 301 |
| a snapshot | 611, and 421 refusals | 2.3 s | 1,039 |
| a core | 252, and 1,748 refusals | 0.7 s | 295 |
| a member's file of 30 MiB | 7, and 954 refusals | 0.7 s; [no verdict in 40 s before its fix](bugs/stalled-downloads-fill-an-agents-disk.md) | 144 |
| the page of an episode | 904 | 2.3 s | 348 |
| a file of 8 MiB on that page | 2,000 | 0.8 s | 2,962 |
| half a greeting, at the agent's own port | the oldest 976 are dropped | 0.1 s | 74 |

A stalled download keeps up to 1.5 MiB of the controller's memory, so their number [is now bounded by that](bugs/stalled-downloads-exhaust-a-controllers-memory.md). The table is from before.
The routes under `/v1/link` take no team's token, and were not run.
