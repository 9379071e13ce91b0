#!/bin/bash
# Known issue: A long `start --until` exits with 3 at a second restart of the leader, if that comes over a minute after the first.
# CONTROL=1 leaves the first restart out.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def steps(farm):
    farm.start()
    leader, seen = farm.started[0], set()

    def await_new_cluster():
        new = lambda: {it["id"] for it in farm.get("clusters") or [] if it["state"] == "running"} - seen
        seen.update(until(new, 300, "a cluster"))

    def restart():
        leader.kill()
        leader.wait()
        return farm.spawn("controller", "--listen", farm.address, "--data", "controller")

    open("e.toml", "w").write('warp = "off"\nlimit = "2h"\n[[member]]\nname = "m"\ncommand = ["sleep", "9000"]\n')
    start = farm.spawn("start", "e.toml", "--until", "1h", "--fresh")
    await_new_cluster()
    if not CONTROL:
        leader = restart()
        await_new_cluster()
    time.sleep(61)
    restart()
    until(lambda: start.poll() is not None, 20)
    done(int(start.poll() == 3), f"start exits {start.poll()}")

run(steps)
PY
