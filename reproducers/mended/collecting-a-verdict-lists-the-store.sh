#!/bin/sh
# Expects: collecting a small verdict costs one read of S3 and no listing, for a team's token too.
# CONTROL=1 collects only the reports.
PYTHONPATH=$(dirname "$0")/.. exec python3 -B - <<'PYTHON'
from pathlib import Path
from nodes import CONTROL, done, run, until
from slow_s3 import OBJECTS, SlowS3

def steps(farm):
    s3 = SlowS3()
    farm.env |= s3.env
    farm.start("--objects", OBJECTS)
    token = ["--token", farm.must("token", "create", "--team", "red").split()[-1]]
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["echo", "hello"]\nverdict = true\n')
    farm.must("run", "e.toml", "--repeat", "20", "--batch", "b", "--detach", *token)
    until(lambda: farm.get("batches/b@red")["state"] != "running", 100) or done(2, "the batch never ended")
    s3.requests.clear()
    farm.must("collect", "b", *token, *["--brief"] * CONTROL)
    listings = sum("/results/" in query.get("prefix", "") for _, query in s3.requests)
    reads = sum("/results/" in key for key, _ in s3.requests)
    is_whole = CONTROL or all(Path(f"out/e-{nth}/m.stdout").read_text() == "hello\n" for nth in range(20))
    done(0 if (listings, reads, is_whole) == (0, 20, True) else 1, f"20 verdicts took {listings} listings and {reads} reads")

run(steps)
PYTHON
