# The suite on many machines

## The questions

On one machine, every agent has the same page cache, CPU and system files, and a dead one's connections close at once. So that cannot tell:

1. Do N hosts give N times one host's rate on a new build's kubeadm suite, from cold to grouped failures?
2. What does it cost to lose a tenth of them at peak, with no notice?
3. Do snapshots restore on other real machines, whose CPUs may differ?

The plan is 6 hosts of 8 cores, and then 20, which is the least that has two hosts in a tenth, with three files for each core as in the suite of one host. The lent machines differ in speed, so each first runs a suite alone.
