#!/bin/bash
# Known issue: `start FILE` exits with 2, as for a mistake in the file, if the only host that could run it is drained.
# Expects: it waits, or exits with 3. CONTROL=1 drains no host.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sleep", "1d"]\n')
    farm.start()
    if not CONTROL:
        farm.must("drain", "a", "--wait")
    ran = farm.command("start", "e.toml", "--until", "1s", seconds=25)
    done(int(ran.returncode == 2), f"`start` exited with {ran.returncode}: {ran.stderr}")

run(steps)
PY
