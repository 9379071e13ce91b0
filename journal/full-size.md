# The suite at full size

The target is 10,000 kubeadm episodes in ten minutes on 60 hosts of 32 cores, and 100,000 in an hour. The largest run so far had [20 hosts of 8 cores](whole-farm.md), which is a twelfth of that.

## The question

On 1,920 cores, how long does a cold suite of three files a core take, beside its limit, and where does the rest of the time go?

Neither one machine nor twenty can tell. One leader and one store must take twelve times the snapshots and results, 1 GB of files must reach every host, and the slowest of 240 hosts sets the end.
Mock hosts have tested the leader's queue at this size, but they move no files or snapshots. Three hosts come first, to try the scripts. The full size is then run once.

Twenty hosts then take up [two questions that were left open](whole-farm.md#the-questions-for-many-machines): whether this build reaches 0.9 of the hosts' own rates, and what it costs to lose two of them at peak.
