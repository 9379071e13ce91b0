#!/bin/sh
# Expects: a farm whose store is full "can only show what has ended", and a request that cannot go on says why (promise Q16).
# A batch has five verdicts and more in its queue when the bucket reaches its quota. `collect` must save the five, and end.
# CONTROL=1 cancels the batch before the bucket is full.
PYTHONPATH=$(dirname "$0")/.. exec python3 -B - <<'PYTHON'
import subprocess
from pathlib import Path
from nodes import CONTROL, done, run, until
from slow_s3 import OBJECTS, SlowS3

def steps(farm):
    s3, quick = SlowS3(), [f"quick{n}.toml" for n in range(5)]
    farm.env |= s3.env
    farm.start("--objects", OBJECTS)
    for name in quick:
        Path(name).write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    Path("slow.toml").write_text('warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\nverdict = true\n')
    farm.must("run", *quick, "slow.toml", "--batch", "b", "--detach")
    until(lambda: farm.get("batches/b")["passed"] == 5, 60, "five verdicts")
    if CONTROL:
        farm.must("cancel", "b")
    s3.is_full = True
    ask = ["curl", "-s", f"{farm.address}/readyz"]
    until(lambda: b"QuotaExceeded" in subprocess.run(ask, env=farm.env, capture_output=True).stdout, 30, "the reason")
    code = farm.command("collect", "b", seconds=75).returncode
    saved = len(list(Path("out").glob("*quick*/report.json")))
    has_hung = code in (137, -9)
    done(int(saved != 5 or has_hung), f"collect saved {saved} of the 5 verdicts, and {'hung' if has_hung else f'exited with {code}'}")

run(steps)
PYTHON
