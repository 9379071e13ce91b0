#!/bin/bash
# Known issue: `logs --follow`, `fork` and `pause` exit with 3 once their cluster's host has been spared for 70 s, though `wait` goes on and the cluster outlasts the cut.
# Needs luck: it rests on real time. It takes 85 s, since a command asks again for a minute.
# It needs root, for network namespaces. CONTROL=1 ends the cut after 20 s.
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
    Path("job.toml").write_text('warp = "off"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "echo begun; sleep 10; echo ended"]\nverdict = true\n')
    id = farm.must("start", "job.toml", "--until", "1s", "--fresh")
    node(farm, home, "agent", "local")
    await_hosts(farm, 3)
    follow = subprocess.Popen([*home, BINARY, "logs", "--follow", id], env=farm.env, stdout=subprocess.PIPE, text=True)
    farm.started.append(follow)
    follow.stdout.readline()
    farm.must("resume", id)
    ip("link set dev m20 nomaster")
    until(lambda: follow.poll() is not None, 20 if CONTROL else 85)
    ip("link set dev m20 master switch")
    await_hosts(farm, 3)
    verdict = farm.must("wait", id)
    done(int(follow.wait(300) != 0), f"logs --follow exits with {follow.returncode}; wait says {verdict}")

run(steps)
PY
