#!/bin/bash
# Known issue: If the store is lost during a cluster's second move since the backup, a restore fails it or leaves it hanging, though its host has it.
# Needs luck: it rests on real time, since hosts have one lease to say where clusters are.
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
    resumed = farm.command("resume", cluster, "--until", "2s", seconds=22)
    done(int(bool(resumed.returncode)), f"resume exits {resumed.returncode}: {(resumed.stdout + resumed.stderr).strip()}")

run(steps)
PY
