# Crates along the seams

A review of 0ff946fc found that the agent held an episode's rules, that the API's crate held a client and a cache, and that 15 files of the command imported each other in a circle. New features were about to add to all three.

| moved | to | what had to go with it |
|---|---|---|
| `agent/src/part/world` | `host/world` | `Inbox`, `Activity`, `Trouble` and `Lost`, since a member or an ending holds or is made from each. The two methods of `Plan` that knew the agent's `PartSpec` became methods of that |
| the API's client | `farm/client` | nothing. The names of headers stayed, since controllers need them too |
| uploads, folders of results and saved clusters | `farm/packing` | nothing. The client needs them, and so do controllers and agents without it |
| `ResultFolder` and `Overrides`, with their helpers | `cli/src/folder` and `cli/src/load` | `inspect`, `cluster` and `setup` no longer import `run` |

The object store, the etcd importer and the reading of last words became `farm/store`, `farm/import` and `farm/last-words`.

The review also wanted `record/src/pending.rs` beside the world. It stayed: a `Record` holds a `Pending`, and the controller settles several parts' claims as it merges their records. Moving it would make the controller depend on the world, and so on the guests' device and network stack.

A recording names its build by a digest of the sources that decide what guests see. `host/agent/build.rs` lists those by folder, so it needed the world's new one. Without that line a change of the rules would have kept the digest, and old recordings would have diverged in place of being refused.

clap has no headings for subcommands, so `cli/src/help.rs` writes the list into the help's template. A test fails if a command has no heading.
