# Checking transactions

**Problem.** The checker knew only registers. Given each list's length as a register, it passed PostgreSQL at READ COMMITTED, where an Elle-style checker found 238 anomalies.

**Options.** Elle itself needs a JVM and is on Clojars. The `adya` crate was a day old, had one author, and took 4.8 s and 840 MB for 200,000 transactions.
So the checker is our own, from Adya's thesis, the Elle paper, and Cerone and Gotsman's condition for snapshot isolation. `petgraph` finds the components.

## What makes it linear

- **A read is kept as a length.** Every read of a key must be a prefix of the longest, so it is compared as it is parsed. Memory goes with the steps, and not with the lists.
- **Hubs.** "All that ended come before all that begin later" and "all these readers missed all those writers" are quadratic as edges. Each goes through an extra node, and the edge out of that
  continues the edge into it, so the count of missed writes in a row stays right. A reader that is one of the writers would meet itself through the hub, so it gets direct edges.
- **The verdict needs no search.** Each level is one question about components. For snapshot isolation the graph has two states for each node: whether the walk has just missed a write.
  Only the *shortest* cycle, and whether one has a single missed write, is searched for, within 50 steps for each edge. So a budget can change a name from G-single to G-nonadjacent, and never a verdict.
  Elle's test of `huge-scc.edn` expects its search for G-single-realtime to time out. This finds one in 0.06 s, since components' ranks prune the search.
- **One parser for JSON and EDN,** into a flat tape. The text is cut at lines' ends for all cores. That is right just if each piece ends with a whole operation, which is checked, and the rest is otherwise parsed in one piece.
  `serde_json` with an EDN crate would have meant two trees of allocated values. That was argued, and not measured.

The figures are of the crate's reader in a release build, fed as `check-history` feeds it, on four cores of a machine with a load of 100 to 120. The history is a sound one of 306 bytes a transaction, checked as strictly serializable.

| transactions | 3974063b | now | memory |
|---|---|---|---|
| 100,000 | | 0.22 s | 104 MiB |
| 1,000,000 | 3.3 s | 2.1 s | 438 MiB |
| 10,000,000 | | 23 s | 3.3 GiB |

A million of a read-committed store, with 80,000 anomalies, take 2.0 s. About half of the time is the graph, on one core, so more cores will gain little.
The first version parsed a block and then took it, by turns. And a tenth of its time was `memcmp` on *empty* slices, such as the name of an instance that is absent.

## One cause for one bug

A long run of one bug shows many anomalies, and a short run few. The cause is the first in a fixed order, so that a shrink keeps it. **A wrong guess:** G1b came before
`incompatible-order`. A simulated store that forgets the end of a list then had G1b as its cause, since it sometimes forgets half of a transaction.
For read-write registers, ordering reads by time makes any stale read look like G0, so those edges are added only if nothing else was found.

## Evidence

20,000 drawn histories of up to six transactions get the verdict of a search of all orders, at eight levels. Snapshot isolation is exact only if a last read shows the order of all appends, and is otherwise only tested for no false alarm.
`rw-register` raises no false alarm on the same histories, and finds 16,303 of the 22,804 faults that the lists show. Seven planted mistakes in the checkers were each caught.

| public histories | same | differ |
|---|---|---|
| Knossos, 120 registers | 116 | 4 |
| elle-cli, 7 registers and 2 sets | 9 | |
| elle-cli, 32 list-append | 28, with the same anomalies | 2 in verdict, 2 in names |
| elle-cli, 25 rw-register | 16, with the same anomalies | 5 in verdict, 4 in names |
| elle-cli, 4 banks | 3 | 1 |
| Elle's own 5 | 3; its test states no answer for `small-slow-scc` | 1 |

Nine more of elle-cli's are of models that we lack, as are Knossos's mutexes and its multi-register. The differences:

- **They pass, and we say `incomplete`** (10). Four of Knossos's `mongodb-v0-ack-rollback` have no completed operation. In `list-append-valid-append-only`, `-valid-info-read`, `rw-register-valid-write-only`, `-partial-info`
  and `-model-snapshot-isolation`, no completed read sees another's write. `bank-neg` has no transfer.
- **They pass, and we find `unexpected-value`** (3). `rw-register`, `rw-register-keys-wfr-valid` and Elle's `cyclic-versions`, which is an excerpt, read values that nobody wrote. Elle lets that go.
  It is also our name for `rw-register-keys-linearizable-anomaly`, where Elle has `cyclic-versions`.
- **Names.** `duplicate-elements` is `duplicate`, and we drop the `-item` of G-single. In `list-append-anomaly-incompatible-order` Elle adds a G1c-realtime, where we infer nothing from the read that disagrees.
  `rw-register-anomaly-lost-update` also has a G-single, since time orders its writes. `-keys-sequential-anomaly` is G1c-process and not -realtime, the weaker of two orders that suffice.
  In `-model-strong-snapshot` we name the cycle that Elle only says exists.

PostgreSQL 15, through two power losses, has G-single, lost updates, unrepeated reads and G2-item at READ COMMITTED, only G2-item at REPEATABLE READ, and nothing at SERIALIZABLE.

## The queue's example

The weak setting was first a classic queue of RabbitMQ 3.10.8. After a power loss that server often never served again, which the history reported as `late-recovery`: with persistent messages in 2 of 4 runs, where the one that was examined crashed in
`rabbit_queue_index:scan_queue_segments`, and with a queue that was not durable in 3 of 8. That was not confirmed on plain Linux. A quorum queue came back in every run, so the example now turns publishers' confirms off.

## Recovery

**A wrong guess:** a write that was still waiting when the time was up counted as proof that the system was down. PostgreSQL's example then had `late-recovery` in 4 of 24 runs.
All its clients had been behind a deadlock as the power went, and TCP's second keepalive came 75 s later. Now some write must have *begun* after the last fault, or else the history is `incomplete`.
The example's client sends a keepalive every second.

## What a tester found

The tester was a model that wrote none of the above. Each wrong answer has its file in [bugs](bugs/README.md).

- **A pass now needs a witness.** Deciding registers is NP-complete, so "no cycle among the certain edges" proved nothing. Taking the model out, or refusing every blind write, would have refused Jepsen's files and any write of unknown outcome.
  So each key's writes are put in one likely order, and the whole graph must have no cycle. Against a search of all orders that sees only what a register shows, 160,000 judgements have no false pass and no false alarm,
  and 858 of the 125,954 sound ones are `incomplete` for the guess. The 71% above had compared registers with what *lists* show. PostgreSQL passes as `rw-register` at four levels, through two power losses.
  For lists, the order of the ends alone failed a simulated snapshot store, so two appends that are in a cycle change places, up to eight times.
- **Lag and loss look alike,** so the user declares the lag. Having the workload read again until it sees its own writes would not have covered other members' writes, or other languages.
- **A wrong guess:** to refuse a file whose times go backwards, which is what joining two clients' files by `cat` gives. Several of the public histories have such times. So the order of the lines still decides.
- **The differences from the public histories are sound.** They were run again, and most were read. Each `incomplete` has no completed operation, no transfer, or no read of another's write, and each `unexpected-value` reads what nobody wrote.
  Three more now differ in names: the two `g2-item` and `list-append-anomaly-lost-update` also have a G-single-realtime, which Elle leaves out.

**What held.** Transactions of 300,000 steps and hot keys of 200,000 transactions take under a second. Clock faults do not disturb a joined history, nor do forks, replays, or 30 members in the background.
`failures` tells anomalies apart, and `shrink` keeps the fault that gives the same one. Drivers of 0ff946fc get their old verdicts, and its kept histories are judged alike. Moves during a joined check were not tried.

**RabbitMQ's classic queue** hung at its start in 3 of 7 more runs. In both that were examined, the virtual host's `.config` was empty, and the server crashed on an empty map. It makes that file about 4 s after its boot, and the power went at 40 s,
which is about when write-back comes to it. With the power loss at 55 s, 4 of 4 recovered. So it looks like a file that RabbitMQ does not sync, which ext4 would lose too. That was not confirmed on plain Linux.
