"""Nodes that move a shard, and start a move again if it is interrupted. Only a number in the log says how often.

Odd attempts hold the shard in memory, and suffer from a power loss. Even ones hold a lease, and suffer from a pause.
The attempt at the planted depth releases the shard when it is interrupted.
"""

import json
import os
import random
import sys
import time
from pathlib import Path

ATTEMPT = Path("/attempt")
depth, mended = int(sys.argv[1]), sys.argv[2] == "true"


def log(level: str, message: str, **fields: object) -> None:
    print(json.dumps({"level": level, "ts": time.time(), "msg": message, **fields}), file=sys.stderr, flush=True)


def note(attempt: int) -> None:
    ATTEMPT.write_text(str(attempt))
    os.sync()


def interrupted(attempt: int) -> int:
    if attempt == depth and not mended:
        log("fatal", "no node owns the shard")
        sys.exit(2)
    log("warn", "move interrupted", attempt=attempt)
    return attempt + 1


found = int(ATTEMPT.read_text() or 0) if ATTEMPT.exists() else 0
note(0)
log("info", "serving", pid=os.getpid())
attempt = interrupted(found) if found % 2 else 1
while True:
    for _ in range(random.randint(1, 4)):
        time.sleep(random.uniform(1, 3))
        log("debug", "heartbeat", lag_ms=random.randint(0, 400))
    note(attempt)
    log("info", "moving shard", attempt=attempt, to=f"node{random.randint(0, 2)}")
    began = time.monotonic()
    time.sleep(0.25)
    note(0)
    if attempt % 2 == 0 and time.monotonic() - began > 1:
        attempt = interrupted(attempt)
    else:
        log("info", "moved shard")
        attempt = 1
