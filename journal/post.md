# Packets that go from member to member

**Problem.** Every packet closed its window and woke the agent, which only put it in the receiver's inbox. The agent's thread was 8% of an
etcd episode's samples and 13% of Sentinel's, beside the switches to it and back.

**Options.**

- **A mailbox for each member, which outlasts the window.** A trial did this, and gained 1.14 to 1.19 on etcd. But the agent then has to
  take due times from a page that guests write, a fork has to copy the mailboxes, and the trial was off for any link fault or over 16 members.
- **A short cut that is empty between windows** (df17499). The agent needs every packet anyway, for the digest. So the sender tells it each
  letter's number, the receiver tells it how far it has collected, and the agent delivers the rest as before. It reads nothing from the post, and
  stops, forks and freezes did not change. One bag serves all members, and a table says which links may use it.

We chose the second. Gains over 596ea74 by `benches/interleave.py`, as medians (ranges), on a 32-vCPU EPYC VM at a load of 45. The middle
column is main just before, which had paid for short work, preemption and TCP in segments.

| | rounds | before | with the post |
|---|---|---|---|
| seven etcd members, 9 minutes | 3 | 0.93 (0.92–0.95) | 1.07 (1.04–1.08) |
| Sentinel | 5 | 0.82 (0.76–0.86) | 0.97 (0.90–0.98) |
| Kubernetes eviction | 2 | 0.97 (0.90–1.05) | 1.05 (0.96–1.14) |
| 100,000 requests in a row | 5 | 0.97 (0.95–0.98) | 1.79 (1.73–1.81) |

Afterwards etcd's samples were 49% programs, 26% guest kernel, 19% host kernel in guests and 4.5% the agent's thread. No function of the
guest kernel had over 2%.

**Not built: links with more latency.** Such a packet waits under a timer, where a later partition must still drop it. The receiver's kernel
would have to know of partitions, or the agent would have to post the waiting packets again in each window. This was only argued.

**A trap.** A first version let a kernel say for itself that it was off or frozen. One whose order to boot was still in its inbox would then have
been sent nothing. Only the agent says that now.
