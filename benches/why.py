#!/usr/bin/env python3
"""Measures how near `lockstep why` puts planted causes to their true times, and how long it takes."""

import json
import subprocess
import tempfile
import time
from pathlib import Path

import harness

REDIS = ["redis-server", "--protected-mode", "no", "--save", ""]
CLI = "redis-cli -h db"
# A value that is drawn only now, from 0 to 255.
DRAW = "$(od -An -N1 -tu1 /dev/urandom)"
FAULTS = "{at = '9s', freeze = 'db'}, {at = '11s', thaw = 'db'}, {at = '90s', freeze = 'db'}, {at = '93s', thaw = 'db'}"
# Two clients are each to add one to a counter, which is read at two minutes. Each cause has its time, script and fault.
CAUSES = {
    "luck": (20.4, f"sleep 20.4; [ {DRAW} -lt 16 ] || {CLI} incr n", ""),
    "race": (33.7, f"sleep 33.7; sleep $(({DRAW}))e-3; n=$({CLI} get n); sleep 0.01; {CLI} set n $((n + 1))", ""),
    "fault": (47.3, f"sleep 5; {CLI} incr n", "{at = '47.3s', restart = 'db'}"),
}


def episode(script: str, fault: str) -> str:
    return (
        f"fault = [{FAULTS}, {fault}]\n"
        + harness.member("db", REDIS)
        + harness.member("client", ["sh", "-c", script], count=2)
        + harness.member("judge", ["sh", "-c", f'sleep 120; test "$({CLI} get n)" = 2'], verdict=True)
    )


def main() -> None:
    parser = harness.flags(__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    options = parser.parse_args()
    for name, (true_time, script, fault) in CAUSES.items():
        for seed in range(options.seeds):
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "e.toml").write_text(episode(script, fault))
                run = [options.lockstep, "run", "e.toml", "--json", "--repeat=200", "--fail-fast=1", f"--seed={seed}"]
                ran = subprocess.run(run, cwd=folder, stdout=subprocess.PIPE, check=False)
                failed = next(it for it in map(json.loads, ran.stdout.splitlines()) if it["outcome"] == "fail")
                began = time.monotonic()
                answer = subprocess.check_output([options.lockstep, "why", failed["folder"], "--json"], cwd=folder)
                moments = [f"{it['at_ns'] / 1e9:.3f} s ({it['later_faults']})" for it in json.loads(answer)["moments"]]
                print(f"{name} at {true_time} s: {', '.join(moments)}, in {time.monotonic() - began:.0f} s", flush=True)


if __name__ == "__main__":
    main()
