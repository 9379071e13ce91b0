#!/bin/bash
# Known issue: An agent whose very first start is while another program fills its disk takes what is free for all there is. An episode that needs more is soon `cluster-failed`, and does not wait for the room.
# The disk is in a namespace of its own. CONTROL=1 fills it after the agent has started.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare -m $([ "$UID" = 0 ] || echo -r) python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    os.mkdir("a")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "none", "a"], check=True)
    for step in [lambda: Path("a/filler").write_bytes(bytes(160 << 20)), farm.start][:: -1 if CONTROL else 1]:
        step()
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["head", "-c", "50M", "/dev/zero"]\nverdict = true\n')
    farm.must("run", "e.toml", "--batch", "b", "--detach")
    batch = lambda: farm.get("batches/b") or {}
    until(lambda: batch().get("cluster_failed") or "tries again" in str(batch().get("waiting_for")), 120, "the disk to fill")
    os.remove("a/filler")
    ran = farm.command("collect", "b", "--brief", seconds=120)
    done({0: 0, 3: 1}.get(ran.returncode, 2), f"`collect` exited with {ran.returncode}: {ran.stdout}")

run(steps)
PY
