#!/bin/bash
# Known issue: If a command exits and leaves a child that holds its pipes in silence for 2 s, `exec` drops that child's later output and exits with 0.
# Expects: all of the output, or another exit code. CONTROL=1 has the command wait for its child.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sleep", "1d"]\n')
    farm.start()
    cluster = farm.must("start", "e.toml", "--until", "1s")
    ran = farm.command("exec", cluster, "m", "--", "sh", "-c", "echo first; (sleep 8; echo last) &" + " wait" * CONTROL)
    if "first" not in ran.stdout:
        done(COULD_NOT_RUN, f"harness: the command did not run: {ran.stderr}")
    done(int(ran.returncode == 0 and "last" not in ran.stdout), f"`exec` exited with {ran.returncode} after {ran.stdout!r}: {ran.stderr}")

run(steps)
PY
