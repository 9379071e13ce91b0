# Room that is granted is set aside

## The problem

An agent compared what a fork, a save or a restore needed with the free memory, and then forgot that it had. Three restores that
overlapped all saw the same free memory, and Linux killed the agent. Uploads and images were unpacked with no check at all.

## Memory

| option | why not, or why |
|---|---|
| One restore at a time | It is safe, but a large host restores dozens of base runs side by side when a batch starts. Not built. |
| Subtract all grants from what is free, and refuse | Memory that a restore has already filled then counts twice, so a client's fork would be refused on a host that has room. Not built. |
| The same, but wait and measure again when only others' grants are in the way | Chosen. A host with plenty of room never waits. The wait is bounded by 3 s, since a fork's source stands still under a lease. |

`memory::grant` is the only check that is left, and its result must be held. A caller that held one grant and asked for another would wait for itself, so each is dropped before the next.

## The leader's estimate

A fork's inherited files are known only as an upper bound, which is why [they were left out](bugs/drain-sends-a-fork-to-a-host-that-is-too-small.md).
Now they count. If no host has that much room for 10 s, or half of the drain's time has gone, the lower figure is tried too. That is safe, since the host refuses what does not fit.

## Disks

An archive's size is not known before it is read, and two may be unpacked at once. So the reader asks the disk after each MiB, which needs no reservation and is exact to about that much.

## What it costs

An upload or an image that fitted only by taking a disk's last 64 MiB is now refused there. A drain may wait 10 s longer for a fork that has deleted large files. The time of the checks was not measured: it is one lock for each fork, and one `statvfs` for each MiB.

## What is left

A launch takes no grant, since a cluster grows after it has started, and shedding deals with that. A temporary farm's agent unpacks uploads in the user's own cache with no check.
