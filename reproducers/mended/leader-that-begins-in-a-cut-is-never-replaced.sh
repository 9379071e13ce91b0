#!/bin/bash
# A controller that begins to lead while it is cut off with an agent on its machine is replaced by one that more agents reach.
# It needs root, for network namespaces. CONTROL=1 leaves out the leader's restart in the network partition.
unshare --net true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers PATH=$PATH:/usr/sbin exec unshare --net python3 -B - <<'PY'
from machines import *
from nodes import *

def steps(farm):
    make_switch(farm, 20, 21)
    home, other = machine(farm, 20), machine(farm, 21)
    lead = lambda: node(farm, home, "controller", "c", "--listen", "192.0.2.20:7480", "--objects", "objects")
    leader = lead()
    node(farm, home, "agent", "local", "--server", "https://192.0.2.20:7480")
    await_hosts(farm, 1)
    follower = node(farm, other, "controller", "d", "--listen", "192.0.2.21:7480", "--objects", "objects")
    for number in 30, 31:
        node(farm, machine(farm, number), "agent", f"far{number}")
    await_hosts(farm, 3)
    # The follower stands still for the restart, so that it cannot win that race on a slow machine.
    follower.send_signal(signal.SIGSTOP)
    if not CONTROL:
        leader.kill()
        leader.wait()
    ip("link set dev m20 nomaster")
    if not CONTROL:
        lead()
    inside = [*home, "timeout", "5", BINARY, "hosts", "--server", "https://192.0.2.20:7480"]
    until(lambda: subprocess.run(inside, env=farm.env, capture_output=True).returncode == 0, 300, "the leader")
    follower.send_signal(signal.SIGCONT)
    began = time.monotonic()
    is_served = until(lambda: ask(farm, "hosts", "--server", "https://192.0.2.21:7480", seconds=3), 25)
    done(int(not is_served), f"{'a' if is_served else 'no'} controller answers after {time.monotonic() - began:.0f} s")

run(steps)
PY
