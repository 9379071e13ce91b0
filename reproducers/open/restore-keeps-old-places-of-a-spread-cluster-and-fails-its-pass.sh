#!/bin/bash
# Known issue: After a lost store is restored, a caller's spread cluster whose parts have swapped hosts since the backup takes no `exec`, and its pass is lost.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
def steps(farm):
    farm.start(); controller = farm.started[0]
    def join(name, count): farm.spawn("agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name); until(lambda: farm.get(f"hosts?up={count}"), 40, name)
    open("e.toml", "w").write('spread=2\n[[member]]\nname="m"\nverdict=true\ncommand=["sleep","100"]\n[[member]]\nname="n"\ncommand=["sleep","1000"]\n')
    join("b", 2); id = farm.must("start", "e.toml", "--until", "1s"); join("c", 3)
    farm.must("backup", "--data", "controller", "bk")
    for host in "" if CONTROL else "abc": farm.must("drain", host, "--wait"); farm.must("drain", host, "--undo")
    controller.kill(); controller.wait(); shutil.rmtree("controller")
    farm.must("restore", "--data", "controller", "bk"); farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    until(lambda: farm.get("hosts?up=3"), 40, "the farm"); time.sleep(5)
    ran = farm.command("exec", id, "m", "--", "true"); farm.command("resume", id); got = farm.command("wait", id)
    done(int(bool(ran.returncode or got.returncode)), f"exec exits {ran.returncode}: {ran.stderr}wait exits {got.returncode}: {got.stdout}{got.stderr}")
run(steps)
PY
