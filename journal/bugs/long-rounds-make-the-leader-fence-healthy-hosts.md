# Long rounds of placing made the leader fence healthy hosts

**Found by** a tester of the farm's scale, a model.

**How it showed.** With 500 agents and 4,000 queued batches, 138 hosts were fenced in 25 s, and the leader stopped answering.

**Cause.** Each round rebuilt the whole plan under the farm's lock, and a host counted as silent until its heartbeat got that lock.

**Fix.** Silence counts only while the leader could hear, and a round looks only at what has changed. [The design](../placing-step-by-step.md) has the figures and the costs.

**Test.** Those of `hosts/leases.rs` and `placing/tests/scale.rs`, and the `placing` crate's simulation.

**The script is a weak test.** It asks only that no host is fenced. On 11 shared cores the code before the fix passed it in both of two runs, with 38 and 633 attempts lost, and `hosts` taking 3 s or more.
With the first half of the fix it lost 613. With both it lost none, and `hosts` took under 0.1 s. Under mock agents the old code did fence 19 of 100.
