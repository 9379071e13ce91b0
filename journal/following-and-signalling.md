# Following log files, and signalling processes

A pod's lines went to files that `logs`, summaries and the search never saw, and no fault was smaller than a member. Only the chosen designs
were built. The rest was argued.

## `follow`

| option | why not |
|---|---|
| run `tail -F` in the guest | It polls, which costs warps, and it takes process ids and CPU time that programs can see. |
| read the files when the episode ends | Lines get no cluster time, and a pod's log is deleted with the pod. |
| match the writer's path against the patterns | A container's path is not the member's, and the kubelet's links in `/var/log/containers` are made after the first lines. |
| **find the files from the member's root, and hook the write** | chosen |

A search notes each folder and name that it depended on, and runs again only when one of those changes. So a busy `/tmp` costs
a lookup for each new name, and not a search. A file is followed by its inode, which is what makes rotation lose and repeat nothing.

The lines go to standard error, and not to a third stream, so that the format of output stays as it is. Standard output was the worse
of the two: programs flush it in the middle of lines, and callers parse it. The search reads a line without its path and its runtime's
stamp. A line's shape is its first 24 words and 4 numbers, and a pod's path would use up most of those.

## Missing files

The first summary listed the 12 paths that were last looked for. On the pods example all 12 were the kubelet's polls of control groups, and five
were files that guests have, but not in that group. So those are left out, and each process gets a line of its own.

## `signal`

A fault that finds no process is most often a typing mistake, and with only a notice a sweep would pass without it. So it makes the
episode `incomplete`, as a planned fault that never happened does. The kernel obeys during the stop, so the answer cannot
be overtaken by the verdict. A caller's request goes to the member's own host, since a cluster with no verdict member has no other way to say so.

A signal may end the member's command, and that must not count as a crash. Excusing every later exit would hide a real crash, and excusing
only the signalled process would blame `sh -c 'etcd; exit'`. The rule is the exit code, 128 plus the signal, from the command itself or within 1 s.
