# Twenty hosts as one

## The questions for many machines

On one machine, agents share a page cache, a disk and a loopback, and their cores are equally fast. So that cannot tell:

1. On 20 hosts of unequal speeds, does a cold suite reach 0.9 of the sum of their own rates?
2. Is it quicker to boot each shape once and send its snapshot over a real network, or to let each idle host boot its own?
3. What does it cost to lose two hosts at peak, or to slow one down?

Three hosts come first, which is the least that pass snapshots among themselves, to try the scripts. Twenty is the least that has two in a tenth.
