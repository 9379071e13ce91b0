#!/bin/bash
# Known issue: If all of several other machines lose power while an agent on the leader's lives, a `start` in the next 3 s can hang for ten minutes, though that agent is idle.
# Needs luck: it rests on real time, since a start must come within those 3 s.
# It needs root, for network namespaces. CONTROL=1 drains one of the two machines, and leaves it on.
unshare --net true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers PATH=$PATH:/usr/sbin exec unshare --net python3 -B - <<'PY'
from machines import *
from nodes import *

def steps(farm):
    make_switch(farm, 20)
    home = machine(farm, 20)
    node(farm, home, "controller", "c", "--listen", "192.0.2.20:7480", "--objects", "objects")
    far = {number: node(farm, machine(farm, number), "agent", f"far{number}") for number in (30, 31)}
    await_hosts(farm, 2)
    node(farm, home, "agent", "local")
    await_hosts(farm, 3)
    farm.must("rm", farm.must("start", "e.toml", "--until", "10ms", "--fresh"))  # The next upload is quick.
    if CONTROL:
        farm.must("drain", "far31")
    for number in [30] if CONTROL else far:
        ip(f"link set dev m{number} nomaster")
        far[number].kill()
    starts = [farm.spawn("start", "e.toml", "--until", "10ms", "--fresh") for _ in range(6)]
    until(lambda: None not in [it.poll() for it in starts], 30)
    codes, hosts = [it.poll() for it in starts], {it["name"]: it["state"] for it in ask(farm, "hosts")}
    done(int(None in codes), f"the starts exit with {codes}; the hosts are {hosts}")

run(steps)
PY
