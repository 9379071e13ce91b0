# Tests on a starved machine

**The problem.** `.ci/run` passed at 2e82ad86 in 17 minutes. Half an hour later, on the same VM, it took 47 and ten tests failed. In the worst stretch, short
tests took 8 to 30 times as long as before. The VM shows 32 cores, and with all of them busy its host was later seen to withhold 22% to 67% of their time.

Only a part of that run's output was kept, so six of the causes below come from reading, or from a later run.

| what failed | why | change |
|---|---|---|
| three examples of Patroni and Kubernetes | ended as hung at ten minutes, or probably so. The longest takes 255 to 340 s on a good day | they count as three tests each, and start early. A hang is half an hour, or an hour for the longest |
| two searches by coverage | about 900 branches had to fit in `--for 2m` | they must find the crash within 4,000 branches |
| the detached search | 100 branches had to end in 120 s | each next one has |
| the paused host | an agent had to join, and a cluster to warp, during a nap of 4 s | the nap's guest is stopped meanwhile |
| two comparisons of work with Linux | Linux's own CPU time for 96 ms of work read up to 341 ms, so the guest seemed too quick | see below |
| the script of spread pauses | 60 clusters had to end in 110 s | see [its file](bugs/spread-pauses-pass-a-millisecond.md) |

**The suite crowded itself too.** 32 tests ran at once, and each one's farm took all 32 cores for its own: the three searches by coverage alone ran 96 clusters. Now each
farm counts on four cores, but for those of the recorded checks, whose workload stays as it was. Tests take half of the machine, or what is left of it after two busy seconds, down to a quarter.

**Work against Linux.** The first guess was a fault in the product, since the meter bounds a lap by the host's ticks, and Linux takes stolen time off those. It is not:
at 43% stolen the guest read 95 to 110 ms for work of 96. On crowded cores too it read 93 to 192, and Linux 98 to 341. So the reference was the noisier of the two.
The lower bound is now 0.8 of the work's undisturbed time, for each of three tries, where it was 0.6 of one run on Linux. The upper one is still 1.7, between the quickest of three on each side. The second reader asked for a bound on the slowest too: 1.7 of Linux's slowest, or 2.5 of the undisturbed time.

**How it was tried.** The Rust tests ran 20 at a time on six cores, beside eight other builds and farms, with 33% to 50% stolen. That showed the two comparisons again,
and one more race: `an_idle_leader_neither_denies…` moved a store's files one by one under a leader that looked.

**Rejected.** Pinning the suite to as many cores as the host gives: that number changes by the minute, and every farm would see another machine in each run. Holding each test back until
little is stolen: if the host withholds time even from one core, all 1,100 would wait in vain.

## A search for rarer failures

Several hundred tests and most reproducers ran on three cores at the lowest priority, beside loops that took each core for up to 2 s at random. None failed. These came from other runs, or from reading.

| what could fail | why | change |
|---|---|---|
| any episode with no seed | each run was a new sample | [the same seeds in each run](seeds-of-tests.md#episodes) |
| page copies after a fork, seen once | in all five branches a new page took 11 to 15 µs, not 2. The VM was minutes old, so we think that it had never used that memory. We could not repeat it | branches take turns, and so reuse pages. The product's estimate still missed 6 to 8 µs a page there |
| servers on a port that was picked and let go | another test could be given it meanwhile | a socket that is bound, but does not listen, holds it |
| two S3 servers at once | one pair in 1,000 had the same sockets in /tmp | each claims its ports |
| spells of a full disk | the word to end could go to an attempt that was already lost | each attempt is told |
