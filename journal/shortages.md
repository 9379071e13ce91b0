# What clusters share on a host

## The problem

A fault in the farm may cost time, and never an episode. Two reproducers showed otherwise at 596ea74. Of 40 branches with 900 processes each, 34 ended as
`cluster-failed`: a trunk and its copies share one limit of 8,192 processes, and placement knew only cores, memory and descriptors. And a disk that was
full for 1.5 s took all four of an episode's attempts, since the host's next report was up to a second away and each attempt failed in milliseconds.

## What was built

**Count what can be measured.** Agents report each part's processes, and send their load out of turn when a part pauses or fails. So a branch is admitted on
its trunk's real size, and a full host is closed before the next attempt.

**Back off from the rest.** A branch may start its processes after the fork, and other programs share the host. A shortage therefore halves the host's
work, as loss halves a TCP window, and counts against an episode only if it was alone. One rule covers processes, memory, disk and descriptors.

These options were only argued.

| option | why not |
|---|---|
| Raise the group's limit with each copy. | The next limit is the host's 32,768 process ids, which the same 40 branches pass. |
| Run every last attempt alone on its host. | A large batch of episodes that always fail would run one at a time. |
| Wait longer between attempts. | It outlasts a spell, but siblings that fail each other would meet again. |
| Admit a fork on all its memory. | Most copies rewrite little, and their number is the point of forking. It is enough that one copy can always finish: a fork needs an eighth for each copy and the rest once, and copies take turns before that room is gone. |

A shortage is known by the words of its reason, which come from a guest's last words as text. That is brittle, and tests pin only the disk and processes.

## What we got wrong

**Last words were lost.** A group's guests share one pipe for them, so when several failed at once the first to be reaped took all, and the rest had
only "exited with status 1". The first test of growing branches found that.

**The fork that hung was not short of anything.** The init reported each arrival of a copy's processes without blocking, while the agent was still waiting
for the source. The socket filled, and the last report was the one dropped. It now sends two: the first process, and the whole.

## A stalled controller

A stopped process still accepts connections, so a caller waited out its 20 s. A shorter timeout would not help a request that must not happen twice. Callers now
ask every controller first, and watch the one that has their request. The first version took whichever answered first. Its test then showed an agent linked through
the stalled follower, and `start` failing with "out of reach". Callers and agents now prefer the leader itself.

## Whose attempt a shortage costs

Clusters grow after they are admitted, so one may fail because its host ran out of disk, memory, processes or descriptors. The host then starts
nothing for a second, and goes on with half as many clusters. It gains one with each verdict, and every 10 s. The attempt counts against the episode
only if it was alone on a host that had disk and process ids left, and for memory, alone on its machine. Otherwise it counts as if its host was lost. So does a shortage of memory
while other programs hold over half of it, or callers' clusters over a fifth, and that episode or branch then waits until a host has more free.
It is tried again regardless after 5 s for each attempt that it has lost. Those attempts count only if its caps are more than its hosts' whole memory, and it then ends in about 40 minutes.

A full disk is the episode's own doing if it ran alone and had nine tenths of the most room that its agent has seen there. In a lasting agent's first ten minutes it must also have had three quarters of the disk.

An agent does not wait for memory to run out. With under a twentieth of it free, or 2 GiB if that is less, it drops its idle kept trunks, and then ends its batches'
clusters one by one, the youngest first. The last that runs may take half of what is left. Clusters that callers started or forked are never ended so.

## Waits between attempts

After a loss that is the farm's doing, the batch waits a tenth of a second, and twice as long after each further one, up to 10 s, until it has a verdict.
After 10 lost attempts, or 2 of the first kind, an episode waits for room on hosts where it has not failed, if the farm has enough of them.
After a cut link or a failed download, its hosts are drawn by lot from those with room.
