#!/bin/bash
# Known issue: A new leader forgets what a running batch's episodes cost, so after each restart or takeover the manual's query jumps from the hosts that the queue needs to one core for every queued episode, until the next verdict.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out the restart.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import math
from pathlib import Path
from nodes import *

def hosts_wanted(farm):
    connection = http.client.HTTPConnection(farm.address, timeout=10)
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {farm.env['LOCKSTEP_TOKEN']}"})
    lines = connection.getresponse().read().decode().splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if line.startswith("lockstep_"))
    busy, seconds, wanted = (float(samples.get(f"lockstep_{name}", 0)) for name in ("busy_cores", "queued_core_seconds", "wanted_cores"))
    return math.ceil((busy + (seconds / 300 if 0 < seconds / 300 < wanted else wanted)) / 32)

def steps(farm):
    farm.env["HOME"] = farm.folder
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sh", "-c", "i=0; while [ $i -lt 5000000 ]; do i=$((i+1)); done"]\nverdict = true\n')
    controller = ("controller", "--listen", farm.address, "--data", "controller")
    first = farm.spawn(*controller)
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--cores", "1")
    until(lambda: farm.get("hosts"), 30, "the host")
    farm.must("run", "e.toml", "--repeat", "40000", "--detach", "--batch", "b")
    passed = until(lambda: farm.get("batches/b")["passed"], 100, "a verdict")
    before = hosts_wanted(farm)
    if not CONTROL:
        first.terminate(), first.wait()
        farm.spawn(*controller)
    until(lambda: any(host["state"] == "up" for host in farm.get("hosts") or []), 30, "the leader")
    time.sleep(1)
    after = hosts_wanted(farm)
    done(int(after > 3 * before), f"with {passed} verdict(s) of 40,000, the query gave {before} hosts, and then {after}")

run(steps)
PY
