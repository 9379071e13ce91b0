#!/bin/bash
# Known issue: A controller that does not lead reports 0 busy cores and 0 queued work, so whenever the leader's samples are missing, the manual's query asks for 0 hosts of a farm that is full, instead of having no value.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out the leader's death.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import math
from pathlib import Path
from nodes import *

def scrape(address, token):
    """A scrape that fails leaves no samples."""
    try:
        connection = http.client.HTTPConnection(address, timeout=10)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        return dict(line.rsplit(" ", 1) for line in connection.getresponse().read().decode().splitlines() if line.startswith("lockstep_"))
    except OSError:
        return {}

def hosts_wanted(*scrapes):
    gauges = [[float(it[name]) for it in scrapes if name in it] for name in ("lockstep_busy_cores", "lockstep_queued_core_seconds", "lockstep_wanted_cores")]
    busy, seconds, wanted = map(sum, gauges)
    return math.ceil((busy + (seconds / 300 if 0 < seconds / 300 < wanted else wanted)) / 32) if all(gauges) else None

def steps(farm):
    other = reserve_address()
    farm.env |= {"HOME": farm.folder, "LOCKSTEP_SERVER": f"http://{farm.address},http://{other}"}
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sh", "-c", "while :; do :; done"]\nverdict = true\n')
    leader = farm.spawn("controller", "--listen", farm.address, "--objects", "objects")
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--cores", "1", "--ephemeral")
    until(lambda: farm.get("hosts"), 30, "the host")
    farm.spawn("controller", "--listen", other, "--objects", "objects")
    token = farm.must("token", "create", "--team", "monitoring", "--can", "read-all")
    farm.must("run", "e.toml", "--repeat", "100", "--detach")
    until(lambda: farm.get("clusters"), 20, "a busy host")
    of_other = until(lambda: scrape(other, token), 20, "the follower")
    before = hosts_wanted(of_other, scrape(farm.address, token))
    if not CONTROL:
        leader.kill(), leader.wait()
    after = hosts_wanted(of_other, scrape(farm.address, token))
    done(int(after == 0), f"with a busy host and 99 episodes queued, the query gave {before} host(s), and at the first controller's next scrape {after}")

run(steps)
PY
