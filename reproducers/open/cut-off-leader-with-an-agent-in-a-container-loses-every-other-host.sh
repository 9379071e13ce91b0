#!/bin/bash
# Known issue: A leader that is cut off for over 10 s fails the callers' clusters of every other host, if an agent on its machine has an address of its own, as in a container.
# Needs luck: it rests on real time, since the cut must be seen within 25 s.
# It needs root, for network namespaces. CONTROL=1 gives that agent the leader's address.
unshare --net true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers PATH=$PATH:/usr/sbin exec unshare --net python3 -B - <<'PY'
from machines import *
from nodes import *

def steps(farm):
    make_switch(farm, 20)
    home = machine(farm, 20)
    node(farm, home, "controller", "c", "--listen", "192.0.2.20:7480", "--objects", "objects")
    for number in 30, 31:
        node(farm, machine(farm, number), "agent", f"far{number}")
    await_hosts(farm, 2)
    id = farm.must("start", "e.toml", "--until", "10ms")
    # The leader's machine has a bridge for containers, which stays up in the cut.
    box = machine(farm, 50)
    ip("link set dev m50 nomaster")
    ip(f"link set dev m50 netns {home[1].split('=')[1]}")
    ip("address add 198.51.100.1/24 dev m50", home)
    ip("link set m50 up", home)
    for step in "address flush dev eth0", "address add 198.51.100.2/24 dev eth0", "route add default via 198.51.100.1":
        ip(step, box)
    node(farm, home if CONTROL else box, "agent", "local")
    await_hosts(farm, 3)
    ip("link set dev m20 nomaster")
    states = lambda: subprocess.run([*home, BINARY, "hosts", "--json"], env=farm.env, capture_output=True, text=True).stdout
    until(lambda: states().count('"lost"') == 2 or time.sleep(0.5), 25)
    ip("link set dev m20 master switch")
    await_hosts(farm, 3)
    state = until(lambda: ask(farm, "status", id), 300, "the status")[0]["state"]
    done(int(state == "failed"), f"after the cut, the cluster is {state}")

run(steps)
PY
