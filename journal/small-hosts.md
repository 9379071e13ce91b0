# A farm of small hosts

Sixty machines were asked for, and 44 started: EPYCs of family 26, with 4 cores and 16 GiB each. Forty were hosts. The build was 1b11ad0.
[The manual](../docs/performance.md#the-farm) has the figures. This is what went wrong on the way.

## Caps spread a cluster, and then it shares no boot

160 copies of the kubeadm episode went to 20 hosts. Its five nodes set `memory = "4GiB"`, though the whole cluster uses about 3.5 GiB. An episode that has not been
measured is taken to need its caps, so each was dealt to two hosts. A spread cluster has no kept trunk, so 147 booted at once. They probably looked idle while they waited for the network,
and more were admitted, until hosts had under 50 MiB free and two went silent. After about 160 s the furthest clock was at 35 s, and we cancelled the batch.

No test on one machine could show this: a cluster is never spread to fit unless there is a second machine. Each copy also has a driver's file of its own, so
it is a new kind, and learns nothing from the others.

With `spread = 1`, one trunk booted on each host and all 160 passed in 225 s. **This is not mended.** The manual says to set that key.

| option | against |
|---|---|
| Ignore the caps of an episode that has a prefix | One that really needs two hosts would run out of memory on one, be measured at no more than that host has, and never be spread. |
| The same, and go back to the caps after a shortage | None is known. It needs a test with two machines of limited memory. |
| Make the prefix the kind, so that copies learn from each other | It does not help the first wave. |

## Paused trunks can fill a host

596ea74 ran the same 160 files on the other 20 hosts. It restarted boots 202 times, and ended up with four paused trunks on each host and 2 GiB free, which is no room for a
branch. So it forked only a few at a time, and had 6 verdicts after 585 s. That is no fair figure for a ratio. We did not try whether today's build does the same
with `--fresh`.

## A replay on another processor

Three runs were recorded there and replayed on a machine of family 25. Two differed, and we first suspected the processor. The message named `/etc/ld.so.cache`, which the
two machines had built separately. With the same cache, all of 79 runs replayed exactly. They include the test of the alignment-check flag, whose crash had been reported on family 26.
