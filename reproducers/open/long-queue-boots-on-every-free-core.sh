#!/bin/bash
# Known issue: In a batch of over 1,000 episodes that share a boot, every free core boots for itself: 1,500 episodes take 200 to 300 boots, where 30 would do.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 submits 900 episodes.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
import re

COUNT = 900 if CONTROL else 1500

def steps(farm):
    farm.env["HOME"] = farm.folder
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    for name in "abcd":
        farm.spawn("agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name, "--cores", "32")
    until(lambda: [host["state"] for host in farm.get("hosts") or []] == ["up"] * 4, 60, "the hosts")
    os.mkdir("suite")
    boot = 'warp = "off"\nfork_at = "3s"\n[[member]]\nname = "db"\ncommand = ["sleep", "100"]\n'
    for nth in range(COUNT):
        open(f"suite/e{nth}.toml", "w").write(boot + f'[[member]]\nname = "t"\nstart = "3s"\ncommand = ["echo", "{nth}"]\nverdict = true\n')
    ran = farm.command("run", "suite", "--brief", seconds=240)
    found = re.search(r"from ([\d,]+) boots", ran.stdout + ran.stderr)
    if ran.returncode or not found:
        done(COULD_NOT_RUN, f"harness: run exited {ran.returncode}: {ran.stderr[-300:]}")
    boots, needed = int(found[1].replace(",", "")), COUNT // 50
    done(int(boots > 2 * needed), f"{COUNT} episodes took {boots} boots, and need {needed}")

run(steps)
PY
