# One model for windows and the protocol

**Problem.** `reach_without_warp` was the one rule for whether a gap needs a warp, but no model ran all its users. The window's model gave itself
endless loans and limits. The protocol's had one member a host, and its own copy of the rule for loans, with a condition that the product lacks.
So a wrong loan, or a flight that only one side knew of, could hide between them.

**What we did.** `window_model` now has three members on one to three hosts. Each host has the shipping `Protocol` and `Window`, and ends a window
by the function that the agent calls. The protocol's model keeps callers, errands and crashes, and asks a real `Window` whether its member may warp.
We argued against a single model: crashes and callers would multiply the members' interleavings, and they act only between windows.
The agent's and the kernel's loops are still written out by hand in the model, since the real ones do I/O.

The rule is checked both ways: no long gap passes without a warp, and no short one has one. The joined model found no fault in the product.

**Planted faults.** One line was changed at a time.

| where | fault | what the joined model said |
|---|---|---|
| the rule | reaches 1 further | a long gap passed with no warp |
| | reaches 1 less; ignores charges | a short gap had a warp |
| a member | ignores flights; charges; what the terms cover; the loan's end | a warp passed a reading, a charge or a packet in flight |
| | warps past another member | a warp passed a timer |
| | keeps its loan after sending | a warp passed a packet that waited on its link |
| | keeps its limit after sending, or its horizon after posting; has a horizon 1 further; forgets letters | a packet came after its time |
| | starts another lane across a gap | a member ran during a warp |
| the holder | ignores landings | a short gap had a warp |
| | ignores charges; lends beside a flight on another host | a warp passed a reading, a charge or a packet in flight |
| | lends past other hosts' events | a warp passed a timer |
| | covers everything in a grant | a long gap passed with no warp |
| any host | covers 1 more | a long gap passed with no warp |

Those are 20. Five more were not caught by it:

- A loan past a stop is caught by the protocol's model. In a window, the limit also keeps members from it.
- A loan that ends 1 later, and a host that leaves its own flights out of what its terms cover, pass both models. We argue that both are harmless:
  the first is within the lookahead, and the second only makes the host ask.
- Two that start a lane too early make the search run on with no verdict. The member that is started finds its horizon and hands on, for thousands of turns.

**What planting taught us.** Two faults passed both models at first, and each was a hole in the scenarios. Keeping a loan after sending matters only
if the lookahead is longer than the base latency, so the model gained slow links. Lending beside another host's flight needs an event strictly within
a flight that began in an earlier window, which a base latency of 2 has no room for. It is now 3.

## What the two models cover

The model is in `crates/host/barrier/src/protocol/model`. It drives the very state machine that ships through every order of
deliveries, steps, windows, rounds, errands, charges, callers and crashes in clusters of two and three hosts, and through random orders in clusters of up to six.
It also checks that no order gets stuck. Given more lookahead than its links have, it finds a late packet.
`window_model` in the same crate runs that state machine and the members' own rules together: the post, loans and lanes, for three members on one to
three hosts. Both use the one rule for whether a gap needs a warp, `reach_without_warp`, and the second checks it both ways.
