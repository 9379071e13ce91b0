# Many senders slowed each read of a Unix datagram socket

**Found by** the tester of the core, which was a model. 20,000 messages from 400 senders took 2 to 3.7 s of cluster time, and 0.1 s on Linux.

**Cause.** Each read signed every sender up anew, in a list that it searched.

**Fix.** A read touches only its message's sender, and those that wait for a crowded queue. That case now takes 0.07 s.

Two more of the kind were mended from reading, and not timed. `msgsnd` and `msgrcv` tried every waiter against every message, and now try only the new message or the new waiter.
A `splice` that got `EAGAIN` first copied its whole pipe, byte by byte, and now copies at most 64 KiB, at once.

**Test.** `reads_cost_no_more_for_many_senders` in `net_queues.c`. The other two have no test of their time.

**Cost.** None that is known.
