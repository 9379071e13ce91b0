#!/bin/bash
# Expects: an episode goes on, or runs again, after a restore that comes while it moves back to its backup's host.
# CONTROL=1 restarts the controller with no restore.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
from relay import *
import glob

def steps(farm):
    way = Relay(farm.address)
    leader = farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--server", way.url)
    until(lambda: farm.get("hosts?up=1"), 300, "the host")
    open("e.toml", "w").write('warp = "off"\nlimit = "2h"\n[[member]]\nname = "m"\nverdict = true\ncommand = ["sleep", "1h"]\n')
    farm.must("run", "e.toml", "--batch", "b", "--detach")
    clocks = lambda: {(it["id"], it["clock_ns"]) for it in farm.get("clusters") or []}
    until(lambda: any(clock_ns for _, clock_ns in clocks()), 300, "the episode")
    farm.must("backup", "--data", "controller", "bk")
    farm.spawn("agent", "--name", "b", "--listen", "127.0.0.1:0", "--data", "b")
    until(lambda: farm.get("hosts?up=2"), 300, "the other host")
    farm.must("drain", "a", "--wait")
    farm.must("drain", "a", "--undo")
    until(lambda: not glob.glob("a/work/clusters/*"), 300, "the old part's removal")

    # The leader dies once the shard has arrived on `a` again, and before that hears the decision.
    kill_at(AWAITS_A_DECISION, way, leader)
    drain = farm.spawn("drain", "b")
    until(lambda: leader.returncode is not None, 300, "the move back")
    drain.kill()

    if not CONTROL:
        farm.must("restore", "--data", "controller", "bk")
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    until(lambda: farm.get("hosts?up=2"), 300, "the farm")
    # The record's reading may give way to the shard's own, so only a third one shows that it goes on.
    seen = set()
    goes_on = until(lambda: seen.update(clocks()) or len(seen) > 2, 15)
    done(int(not goes_on), f"it {'goes on' if goes_on else 'stands still'}: {seen}")

run(steps)
PY
