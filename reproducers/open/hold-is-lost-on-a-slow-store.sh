#!/bin/bash
# Known issue: On a busy farm whose store takes a second or more for each request, `hold` cannot renew in time, stops its command and exits with 3.
# Expects: a slow store costs a hold nothing. CONTROL=1 leaves the store quick.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *
from slow_s3 import OBJECTS, SlowS3

def steps(farm):
    s3 = SlowS3()
    farm.env |= s3.env
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sleep", "600"]\nverdict = true\n')
    farm.start("--objects", OBJECTS)
    cluster = farm.must("start", "e.toml", "--until", "1s")
    s3.delay_seconds = 0 if CONTROL else 1.3
    hold = farm.spawn("hold", cluster, "--", "sleep", "20")
    while hold.poll() is None:
        farm.spawn("token", "create", "--team", "busy", "--can", "read")
        time.sleep(0.5)
    done({0: 0, 3: 1}.get(hold.returncode, 2), f"`hold` exited with {hold.returncode}")

run(steps)
PY
