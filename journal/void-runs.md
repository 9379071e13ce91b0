# Which runs a sick host makes void

## The problem

A run was void if its host was closed, and a host was closed by what it said when it was asked. So a file that arrived late, or that a root agent saw and its guests did not, left a
false verdict standing. In the other direction, closing a host threw away runs that had never looked for the file, failures among them. And the guest kernel reported no miss in a folder that it had listed.

## The rule

A run is void just if it missed a file that most hosts have, or its host was slow or computed wrongly. What its host says later decides only whether that host gets new work.

| question | answer, and why |
|---|---|
| How does a miss in a listed folder reach the agent? | As a message of its own, once for each path, up to 32,768. Sending it as a lookup would make a file that the guest had removed look as if it had changed on the host. The agent ignores a path that it has seen. Comparing listings would close a host for any unrelated package. |
| Is the run's own host still asked? | Yes, but only to decide about the host, and it answers as its guests would see the path. The plan was not to ask it, but a host must be asked to be opened again anyway. |
| What if the host cannot be closed, since half are? | The run is void all the same, and after two such attempts those hosts are avoided. After three void attempts, as in a farm of mixed distributions, the verdict stands with a notice. The first version waited until every host had been tried, and [that never came](bugs/mixed-farm-gives-no-verdict-while-a-host-is-drained.md) while one was drained. |
| Is `hidden` gone? | It now means only that a recording hid the file. A search's run that follows a judged run must not be void for that, or it would be so for ever. |
| What of a branch's siblings? | They may have inherited its miss, so those that run are given up. One that has failed is left to be judged by its own lookups. |

## Leaving a host

A host whose disk takes no write is treated as a starved one, after 5 s. A cluster moves if it can. A base run that cannot leave a starved host boots again, at most twice, since a boot that reads many files can make a sound host look starved.
On a full disk, what cannot move loses its attempt. A drain's deadline, a stalled disk and an idle base run on a full disk still have their own code, though the plan asked for one function.

## Convictions

A tester found three ways in which a host that audits had closed opened again: a silence of an ephemeral host, a restore, and the `--undo` that ends an upgrade's drain. Any other flaw is found again within seconds, and this one only by chance. So it now ends only by an `--undo` of a host that is not drained.

## What it costs

A run that missed the file goes on to its end on the closed host, where it was stopped at once before. Each distinct miss in a listed folder is one more message. Neither was measured.

## What is left

A spread cluster stays on a starved host. Branches that grew from a slow host's stored base run before it was closed still count. Files with other contents are not compared.
