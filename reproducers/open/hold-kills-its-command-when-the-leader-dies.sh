#!/bin/bash
# Known issue: When the leader dies and another controller takes over as designed, `lockstep hold` kills its command and exits with 3, about half of the time.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 stops the leader with SIGTERM, which hands over at once.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def steps(farm):
    def controller(nth):
        return farm.spawn("controller", "--listen", addresses[nth], "--data", f"c{nth}", "--objects", f"{farm.folder}/store")

    addresses = [farm.address, reserve_address()]
    farm.env |= {"HOME": farm.folder, "LOCKSTEP_SERVER": ",".join(f"http://{it}" for it in addresses)}
    leader = controller(0)
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a")
    until(lambda: farm.get("hosts?up=1"), 60, "the host")
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n')
    cluster = farm.must("start", "e.toml", "--until", "1s")
    for nth in range(1, 5):
        heir = controller(nth % 2)
        time.sleep(2.3)
        hold = farm.spawn("hold", cluster, "--", "sh", "-c", f"touch began{nth}; sleep 9")
        until(lambda: os.path.exists(f"began{nth}"), 30, "the hold")
        time.sleep(1.1)
        leader.terminate() if CONTROL else leader.kill()
        leader.wait()
        if code := hold.wait(90):
            until(lambda: farm.command("status", cluster).returncode == 0, 10, "a takeover")
            done(1, f"at change of leader {nth}, hold killed its command and exited with {code}")
        leader = heir
    done(0, "the hold outlasted four changes of leader")

run(steps)
PY
