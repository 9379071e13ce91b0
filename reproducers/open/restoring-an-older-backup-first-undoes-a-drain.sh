#!/bin/bash
# Known issue: Restoring a lost store from an older backup and then from the latest undoes a drain that only the latest has.
# CONTROL=1 restores only the latest.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def steps(farm):
    farm.start()
    farm.must("backup", "--data", "controller", "monday")
    farm.must("drain", "a")
    farm.must("backup", "--data", "controller", "friday")
    farm.started[0].kill()
    farm.started[0].wait()
    shutil.rmtree("controller")
    for backup in ["monday", "friday"][CONTROL:]:
        farm.must("restore", "--data", "controller", backup)
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    state = until(lambda: farm.get("hosts?up=1"), 300, "the host")[0]["state"]
    done(int(state != "draining"), f"the host is {state}")

run(steps)
PY
