#!/bin/bash
# Expects: in a farm that was once restored, a change of leader during a move does not fail the cluster.
# CONTROL=1 leaves the restore out.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
from relay import *

def steps(farm):
    def lead():
        return farm.spawn("controller", "--listen", farm.address, "--data", "controller")

    def join(name, hosts):
        farm.spawn("agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name, "--server", way.url)
        until(lambda: farm.get(f"hosts?up={hosts}"), 300, name)

    way, leader = Relay(farm.address), lead()
    join("a", 1)
    if not CONTROL:
        farm.must("backup", "--data", "controller", "bk")
        leader.kill()
        leader.wait()
        farm.must("restore", "--data", "controller", "bk")
        leader = lead()
        until(lambda: farm.get("hosts?up=1"), 300, "the farm")
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n')
    cluster = farm.must("start", "e.toml", "--until", "1s")
    join("b", 2)

    kill_at(FETCHES_A_PART, way, leader)
    farm.spawn("drain", "a", "--deadline", "9s")
    if not until(lambda: leader.returncode is not None, 30):
        done(0, "the move did not begin in time")
    lead()
    until(lambda: farm.get("hosts?up=2"), 300, "the farm")
    until(lambda: (hosts := farm.get("hosts")) and hosts[0]["clusters"] == 0, 30)
    status = until(lambda: farm.get(f"clusters/{cluster}"), 300, "its status")
    done(int(status["state"] != "paused"), f"{status['state']}: {(status.get('report') or {}).get('reason')}")

run(steps)
PY
