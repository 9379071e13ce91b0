# How several controllers share one farm

**Partly replaced:** the leader's key is not enough where etcd forgets commits, so [a log](forgetful-etcd.md) now comes before it.

## The problem

Any controller may die, stall or be cut off, and there must still be exactly one verdict for each accepted episode. The
same code must also start in a few milliseconds, inside `lockstep run`. The load is small: 3,000,000 episodes a day is 35
a second.

## One leader, and one key that guards every write

We weighed two designs on paper, and built only the second.

1. Every controller places clusters, with a compare-and-swap on each job. Placement needs every host's load, so either a
   thousand agents' reports go through etcd each second, or each agent keeps a link to each controller. Two controllers
   can then promise the same core.
2. One controller leads and holds all state in memory. The others are HTTP proxies that watch its key.

Every commit compares and replaces that key, which holds the leader's identity and a count of its commits. This one rule
gives the election, the heartbeat, fencing, and the order of writes when a request to etcd times out and lands late. It
needs no etcd lease or watch, so the store's interface is a range read and a guarded write, and the embedded store is
70 lines. The price is that nothing starts for about 4 s after a leader dies. Running clusters do not notice.

Agents act on a placement before it is durable, since a later leader removes whatever the store does not know of. Only
callers wait for the commit. That hid failures, so batches [now wait too](failures-stand.md).

The object store has no such guard, and a deposed leader can still write there. So a report's name has its leader's term
in it, and the verdict names the term.

## What went wrong

At first a controller that found its own URL in the key took over at once, to make restarts quick. On the first run on
real machines, a slip in the start script gave all three the same URL. Each took the key for its own earlier life, they
went through 15 terms in 6 s, and no agent kept a link. No write was lost, but the farm did nothing. The key now names
the process, and a restarted controller waits out the lease like any other.

## etcd through its JSON gateway

`etcd-client` runs `protoc` in its build script, which would make `cargo install` fail on a machine that has only Rust.
The three calls that we need are about 140 lines over the HTTP client that S3 already brings in.

## TLS from the token

A farm is joined with an address and a token. Handing out certificates as well would be a second secret to set up, and
plain TLS with no check of the server would give the token to whoever answers. So every node derives one Ed25519
certificate authority from the token. The cost is that any holder of the token can pose as a node, which adds little to
what the token already allows.

## A cut-off host, against a farm with no controllers

A host that is cut off must stop its clusters' time, and warps must go on while every controller is down. To an agent's
link these look the same. The first version simply went on, which is safe, since the verdict is fenced. Now the leader
names a few agents on other machines with each heartbeat, and an agent with no link stops only if none of those answers.
