#!/bin/bash
# Expects: a store that is lost during a second move fails the cluster at once, and leaves no part.
# CONTROL=1 takes the backup between the two moves.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
from relay import *

def steps(farm):
    def join(name, hosts):
        farm.spawn("agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name, "--server", way.url)
        until(lambda: farm.get(f"hosts?up={hosts}"), 300, name)

    way = Relay(farm.address)
    leader = farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    join("a", 1)
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n')
    cluster = farm.must("start", "e.toml", "--until", "1s")
    join("b", 2)
    if not CONTROL:
        farm.must("backup", "--data", "controller", "bk")
    farm.must("drain", "a", "--wait")
    farm.must("drain", "a", "--undo")
    if CONTROL:
        farm.must("backup", "--data", "controller", "bk")

    kill_at(FETCHES_A_PART, way, leader)
    drain = farm.spawn("drain", "b")
    until(lambda: leader.returncode is not None, 300, "the second move")
    drain.kill()
    shutil.rmtree("controller")
    farm.must("restore", "--data", "controller", "bk")
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    until(lambda: farm.get("hosts?up=2"), 300, "the farm")
    farm.require_failure_for_a_restore(cluster, "a", "b")

run(steps)
PY
