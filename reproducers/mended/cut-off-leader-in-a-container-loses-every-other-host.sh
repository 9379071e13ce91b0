#!/bin/bash
# A client's cluster outlasts a partition of 16 s around a leader that has a container's network, and an agent beside it.
# It needs root, for network namespaces.
# CONTROL=1 runs that agent in the controller's own container.
unshare --net true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers PATH=$PATH:/usr/sbin exec unshare --net python3 -B - <<'PY'
from machines import *
from nodes import *

def steps(farm):
    make_switch(farm, 20)
    # The leader's machine has a bridge for its two containers, and one cable to the switch.
    container, neighbour = machine(farm, 20), machine(farm, 22)
    ip("link add inner up type bridge")
    ip("link add name cable up master switch type veth peer name uplink")
    for port in "uplink", "m20", "m22":
        ip(f"link set dev {port} up master inner")
    node(farm, container, "controller", "c", "--listen", "192.0.2.20:7480", "--objects", "objects")
    for number in 30, 31, 32:
        node(farm, machine(farm, number), "agent", f"far{number}")
    await_hosts(farm, 3)
    cluster = farm.must("start", "e.toml", "--until", "1s", "--fresh")
    node(farm, container if CONTROL else neighbour, "agent", "local")
    await_hosts(farm, 4)
    ip("link set dev cable nomaster")
    time.sleep(16)
    ip("link set dev cable master switch")
    await_hosts(farm, 4)
    resumed = farm.command("resume", cluster, "--until", "2s")
    status = farm.command("status", cluster).stdout
    if resumed.returncode and "lease ran out" not in status + resumed.stdout + resumed.stderr:
        done(COULD_NOT_RUN, f"harness: {resumed.stderr} {status}")
    done(int(bool(resumed.returncode)), f"resume exits {resumed.returncode}: {(resumed.stdout + resumed.stderr).strip()}")

run(steps)
PY
