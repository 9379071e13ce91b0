#!/bin/bash
# Known issue: Once a run has had 30,000 faults, boots and exits, `replay --until` refuses each later checkpoint, deletes two of them, and starts from boot.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has one such fault in place of 90.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

EPISODE = f"""guest_faults = true
warp = "off"
[[member]]
name = "m"
count = 20
command = ["sleep", "3000"]
[[member]]
name = "driver"
command = ["sh", "-ec", '''
for i in $(seq {1 if CONTROL else 90}); do echo 'link = {{ from = "m", to = "m" }}' > /run/lockstep/fault; done
sleep 10''']
verdict = true
"""

def steps(farm):
    farm.env["HOME"] = farm.folder
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    line = [BINARY, "agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--checkpoint-every", "1s"]
    farm.started.append(subprocess.Popen(line, env=farm.env, stderr=open("log", "w")))
    until(lambda: any(host["state"] == "up" for host in farm.get("hosts") or []), 40, "the host")
    open("e.toml", "w").write(EPISODE)
    farm.must("run", "e.toml")
    stored = open("log").read().count("a checkpoint is stored")
    if stored < 3:
        done(COULD_NOT_RUN, f"harness: the run left {stored} checkpoints")
    replay = farm.must("replay", "out/e", "--until", "9.9s")
    farm.must("resume", replay)
    shared = json.loads(farm.must("wait", replay, "--json"))["shared_seconds"]
    refused = [line.partition("error=")[2].strip() for line in open("log") if "is not used" in line]
    done(int(not shared), f"of {stored} checkpoints, {len(refused)} were refused {refused[:1]}; the replay began at {'one' if shared else 'boot'}")

run(steps)
PY
