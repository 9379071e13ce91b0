#!/bin/bash
# Known issue: `lockstep fault` refuses a quoted process or path with a space in it if `optional = true` follows.
# CONTROL=1 has no space. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
def steps(farm):
    farm.start()
    open("e.toml", "w").write('member = [{ name = "a", command = ["sleep", "1d"] }]')
    fault = f"signal = {{ member = 'a', process = '{'Web' if CONTROL else 'Web Content'}', signal = 'HUP' }}, optional = true"
    ran = farm.command("fault", farm.must("start", "e.toml", "--until", "1s"), fault)
    done(1 if "unknown key" in ran.stderr else 2 * bool(ran.returncode), f"fault exits {ran.returncode}: {ran.stderr}")
run(steps)
PY
