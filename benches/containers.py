#!/usr/bin/env python3
"""Times what namespaces, control groups, filters and pod networks add to a call, a fork and a round trip.

Each figure is the real time of an episode that repeats the thing, less that of one that does it once: the best of five.
"""

import time

from harness import flags, member, scratch_for, use_one_core

GROUP = "cd /sys/fs/cgroup; echo +memory > cgroup.subtree_control; mkdir own; echo 0 > own/cgroup.procs;"
BRIDGE = """
    ip link add pods type bridge; ip link set pods up
    for pod in $(seq {}); do
        ip netns add pod$pod; ip link add near$pod type veth peer name eth0 netns pod$pod
        ip link set near$pod master pods up; ip -n pod$pod link set eth0 up
        ip -n pod$pod address add 10.9.0.$pod/24 dev eth0
    done; ip netns exec pod1"""

# Each has a name, a count, the shell's words before the program, and its arguments.
CASES = [
    ("a call, holding 100 MiB", 5_000_000, "", "calls {}"),
    ("  under a seccomp filter", 5_000_000, "", "filtered-calls {}"),
    ("  with a `memory.max` of 256 MiB", 5_000_000, f"{GROUP} echo 256M > own/memory.max;", "calls {}"),
    ("  with one of 102 MiB", 2_000_000, f"{GROUP} echo 102M > own/memory.max;", "calls {}"),
    ("a fork, exit and wait", 2000, "", "forks {}"),
    ("  in a cgroup", 2000, GROUP, "forks {}"),
    ("  into six new namespaces", 2000, "", "forks {} apart"),
    ("a TCP round trip on loopback", 200_000, "", "round-trips {} /proc/self/ns/net 127.0.0.1"),
    ("  across a bridge of 2 pods", 200_000, BRIDGE.format(2), "round-trips {} /run/netns/pod2 10.9.0.2"),
    ("  of 110 pods", 200_000, BRIDGE.format(110), "round-trips {} /run/netns/pod2 10.9.0.2"),
]

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    use_one_core()
    scratch.compile("containers.c")

    def seconds(script: str) -> float:
        guest = member("guest", ["sh", "-ec", script], {"/containers": "containers"}, verdict=True)
        began = time.perf_counter()
        scratch.run(f"computing = 'free'\n{guest}")
        return time.perf_counter() - began

    for name, count, before, arguments in CASES:
        scripts = [f"{before} /containers {arguments.format(times)}" for times in (count, 1)]
        many, one = (min(seconds(script) for _ in range(5)) for script in scripts)
        print(f"{name:36} {(many - one) / count * 1e9:10,.0f} ns", flush=True)
