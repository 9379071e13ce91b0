#!/bin/bash
# Known issue: A member with 128 MiB of memory makes its agent take 1.4 GB, by leaving 16 MiB of JSON as evidence.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 gives the same files other names.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
[ -n "$LOCKSTEP_BIN" ] && [ -f "$LOCKSTEP_TREE/reproducers/nodes.py" ] || { echo "it needs LOCKSTEP_BIN and LOCKSTEP_TREE"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 - <<'END'
import http.client, json, subprocess, threading, time
from nodes import BINARY, CONTROL, COULD_NOT_RUN, done, run, until

def peak_mib(process):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{process.pid}/status") if line.startswith("VmHWM"))

def steps(farm):
    agent = farm.start()
    open("leave.py", "w").write(
        "import os\nos.makedirs('/dev/shm/evidence/objects')\n"
        f"for kind in {['a', 'b'] if CONTROL else ['Pod', 'Event']}:\n"
        "    open(f'/dev/shm/evidence/objects/{kind}.json', 'w').write('[' + '{\"a\":0},' * (1 << 20) + '0]')\n")
    open("e.toml", "w").write(
        '[[member]]\nname = "m"\ncommand = ["false"]\nverdict = true\nmemory = "128MiB"\ndisk = "16MiB"\n'
        'files = { "/leave.py" = "leave.py" }\non_failure = ["python3", "/leave.py"]\n')
    before, ran = peak_mib(agent), farm.command("run", "e.toml")
    if ran.returncode != 1 or "evidence" not in ran.stdout:
        done(COULD_NOT_RUN, f"the run exited with {ran.returncode}: {(ran.stdout + ran.stderr)[-300:]}")
    done(int(peak_mib(agent) - before > 1010), f"16 MiB of evidence took the agent from {before} to {peak_mib(agent)} MiB")

run(steps)
END
