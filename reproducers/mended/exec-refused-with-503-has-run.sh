#!/bin/sh
# Expects: an `exec` that is answered with 503 has run nothing, so it is safe to repeat.
# The object store stalls for 8 s. The client repeats its `GET` after each 503, until it gets its WebSocket. CONTROL=1: it does not stall. It needs curl.
PYTHONPATH=$(dirname "$0")/.. exec python3 -B - <<'PYTHON'
import subprocess, threading, time
from pathlib import Path
from nodes import CONTROL, done, run
from slow_s3 import OBJECTS, SlowS3

ASK = """curl -s -m 7 -o /dev/null -w '%{http_code}' -G -H "Authorization: Bearer $LOCKSTEP_TOKEN" -H 'Connection: upgrade' -H 'Upgrade: websocket' \
    -H 'Sec-WebSocket-Version: 13' -H 'Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==' --data-urlencode arg=sh --data-urlencode arg=-c \
    --data-urlencode 'arg=echo ran >> /root/count' $LOCKSTEP_SERVER/v1/clusters/$0/members/m/exec"""

def steps(farm):
    s3, codes = SlowS3(), []
    farm.env |= s3.env
    farm.start("--objects", OBJECTS)
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sleep", "9d"]\n')
    cluster = farm.must("start", "e.toml", "--until", "10s")
    if not CONTROL:
        s3.answers.clear()
        threading.Timer(8, s3.answers.set).start()
    time.sleep(1)
    while "101" not in codes and len(codes) < 30:
        codes.append(subprocess.run(["sh", "-c", ASK, cluster], env=farm.env, capture_output=True, text=True).stdout)
        time.sleep(0.5)
    if "101" not in codes:
        done(2, f"harness: replies: {codes}")
    farm.must("cp", f"{cluster}:m:/root/count", "count")
    runs = Path("count").read_text().count("ran")
    done(int(runs != 1), f"replies: {codes}; the command ran {runs} times")

run(steps)
PYTHON
