# Second readings of the changed tests of Compose

The reader was a model that wrote none of them, and ran them all. None had to be put back.

| commit | test | ruling |
|---|---|---|
| 2deb53f8 | The projects of jobs in `coherence`, `mounts`, `named_images`, `services`, `templates` and `volumes`, and two mended scripts | As strict. They gain `--verdict`, and check the same output. |
| 2deb53f8 | `ledger`: the five tests of what counted as a job | As strict. Each script stays, and is `incomplete` without the key. Those that passed do so with it. |
| 2deb53f8 | `ledger`: the two of `wipe` and the one of cached reads | Stricter. Every case is now `incomplete` without `spared`, and passes with it. |
| 2deb53f8 | `ledger`: a start after a job has changed a link | As strict for the new rule. The five scripts stay, and four require the link's name in the reason. |
| 2deb53f8 | `ledger`: a mount that has moved | As strict. The job moves a folder of the volume that holds the mount's place, since it no longer sees the place itself. |
| 2deb53f8 | `services`: `in_two_starts`, and new namespaces at each start | As strict. Another service keeps the run going, and both starts' output is still compared. |
| 2deb53f8 | `files`: only a tag takes ports away | The field that it read has no effect any more. It now requires that ports change nothing, and other tests cover the tags. |
| 2deb53f8 | Python's Compose file with variables | Stricter. It also requires `incomplete` without `verdict`. |
| cb97e6c0 | Seven open scripts, deleted | Each one's trigger is in `compose::declared` or `compose::spared`. |
