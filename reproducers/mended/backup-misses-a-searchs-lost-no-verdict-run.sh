#!/bin/bash
# Expects: `backup` and `collect` both exit with 3 if the store has lost the run of a search's `no-verdict` folder.
# CONTROL=1 deletes a finding's results instead.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
import glob

def steps(farm):
    farm.start()
    open("e.toml", "w").write(f'''
computing = "free"
seed = 1
date = "2027-01-01T00:00:00Z"
[[member]]
name = "server"
command = ["sleep", "1d"]
[[member]]
name = "driver"
command = ["sh", "-c", "sleep 5; exit {int(CONTROL)}"]
verdict = true
[[fault]]
at = "1m"
kill = "server"
''')
    folder = "out/e.failure-1" if CONTROL else "out/e.no-verdict-1"
    # A slow machine may finish no branch in a short search.
    for seconds in 1, 4, 16, 64:
        farm.command("search", "e.toml", "--for", f"{seconds}s", "--batch", batch := f"s{seconds}", seconds=300)
        if os.path.exists(folder):
            break
    farm.must("backup", "--data", "controller", "whole")
    shutil.rmtree("controller/objects/v1/results/" + json.load(open(f"{folder}/report.json"))["id"])
    collect, backup = farm.command("collect", batch, "--out", "again"), farm.command("backup", "--data", "controller", "bk")
    done(int(backup.returncode != 3 or collect.returncode != (1 if CONTROL else 3) or "are lost" not in collect.stderr), f"backup exits {backup.returncode}; collect gives {glob.glob('again/*')} {collect.stderr!r}")

run(steps)
PY
