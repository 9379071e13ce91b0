# What only 60 machines showed

The farm had passed its fault tests on one machine, and a run with faults on six. The first run on 60 found two more
faults in three minutes. Neither was in the farm's own code: it was the first thing to run thousands of episodes on
machines that stall.

## A tenth of all attempts died, and every verdict was right

All 2,406 etcd episodes passed, but 226 had needed more than one attempt. The retries hid it well: it showed only in the
controller's log and in `attempts`. Throughput was 2.30 million a day.

The reason given was that a guest's host process died of SIGSEGV. We first suspected a clash between the kernel's fixed
address and address randomization. But the deaths came seven or eight at a time, which is all the clusters of one host.
With `kernel.print-fatal-signals` on, each was at the first instruction of the signal handler, with the signal stack used
up. The preemption alarm repeats every 200 µs, and no signal was blocked in the handler. Evidently, while a VM is slowed
from outside, delivering one signal can take longer than that, so frames piled up before the handler ever ran.

The alarm's signal is now blocked in its own handler, at the cost of one host call for each preemption. The same run then
had no retry in 2,884 episodes, and 2.77 million a day. A test now covers it.

The lesson is to alert on `lockstep_retries_total`, not only on outcomes.

## Four wrong failures in 2,743

Four Kubernetes episodes failed because the victim was marked unreachable before its fault. A lost wake-up in the guest
kernel was the fear. In each, though, the mark came just 50 s after the controller first saw the nodes, as if it had never
seen a renewal. The example's nodes made their leases with no `renewTime` and set it a moment later. Widening that moment
to 6 s failed 3 runs of 3; giving the lease a time from the start passed 3 of 3 with the same gap, and then 3,157 of
3,157 on the farm. It was a real race in the program under test, which is what the farm is for.

## What the network costs

A round trip between these VMs takes 1.3 ms under load, so no protocol could keep a cross-host pause under 1 ms at p99.
The profile still ran at 2.66 times real time when spread, against 3.29 on one host. On the six-machine farm, whose round
trip was near 3 ms, a 30 s version ran at 2.45. On a second set of 60, at 3.0 ms, a 60 s version ran at 2.2. That is why a cluster is spread only when it asks to be or does not fit.

To see whether the protocol adds anything, we needed pauses of one hop and of two apart. Counting hops in every message would have changed the
protocol for the sake of one figure. So there are two rings: in one, each pause is the token's trip alone, and in the other, the hosts that go idle last
must first vote. With a random delay of up to 2 ms put into every link, their medians were 1.3 and 2.6 ms, which shows that they are what they claim.

We expected the relay to lift the etcd figure past 3 million a day. The second set of machines gave 2.04 million, since each episode took 21 s there.
The same build took 10.9 s on the Xeon where 11.0 s had been measured before, so it is those machines, and the target stays unproved.
