#!/usr/bin/env python3
"""Times what follows a failure, on a PostgreSQL that loses writes with `synchronous_commit = off`."""

import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import harness

SERVER = """PATH=$(echo /usr/lib/postgresql/*/bin):$PATH; [ -d /tmp/db ] || initdb -A trust /tmp/db
echo 'host all all all trust' > /tmp/db/pg_hba.conf; rm -f /tmp/db/postmaster.pid
exec postgres -D /tmp/db -h '*' -k '' -c synchronous_commit=%s"""
SWEEP = {"count": 8, "faults": 2, "actions": ["kill", "freeze"], "gap": ["1s", "10s"], "lasting": ["1s", "5s"]}


def episode(synchronous_commit: str) -> str:
    server = {"name": "db", "user": "postgres", "command": ["sh", "-ec", SERVER % synchronous_commit]}
    files = {"/driver.py": str(harness.GUESTS / "acknowledged.py")}
    driver = {"name": "driver", "command": ["/usr/bin/python3", "/driver.py"], "files": files, "verdict": True}
    return harness.episode_text({"fork_at": "10s", "member": [server, driver], "sweep": [SWEEP]})


def timed(scratch: harness.Scratch, *args: str) -> tuple[list[Any], str]:
    """Its lines of JSON, and what it took. It keeps the base runs that earlier commands have cached."""
    began, counts = time.monotonic(), scratch.folder / "task-clock"
    command = ["perf", "stat", "-x,", "-e", "task-clock", "-o", str(counts), scratch.binary, *args, "--json"]
    ran = subprocess.run(command, cwd=scratch.folder, env=scratch.env, stdout=subprocess.PIPE, check=False)
    core_s = float(counts.read_text().splitlines()[-1].split(",")[0]) / 1000
    took = f"{core_s:.0f} core-seconds in {time.monotonic() - began:.0f} s, exit {ran.returncode}"
    return list(map(json.loads, ran.stdout.splitlines())), took


def measure(scratch: harness.Scratch, step: str, search_for: str) -> str:
    broken, fixed = scratch.write(episode("off"), "broken"), scratch.write(episode("on"), "fixed")
    if step == "search":
        timed(scratch, "run", fixed)
        [status], took = timed(scratch, "search", fixed, "--for", search_for)
        uses = status["coverage"]["core_seconds"]
        return f"{status['branches']} branches, {uses['prefixes'] / sum(uses.values()):.0%} on prefixes, {took}"
    # The faults are the same in every run of the file, so the builds get the same branch if it fails in both.
    failed = min(it["folder"] for it in timed(scratch, "run", broken)[0] if it["outcome"] == "fail")
    if step in ("shrink", "why"):
        return f"{failed}, {timed(scratch, step, failed)[1]}"
    [status], took = timed(scratch, "retry", failed, fixed if step == "retry" else broken)
    before, after = (status["retry"][side] for side in ("before", "after"))
    rates = " and ".join(f"{it['failed']} of {it['failed'] + it['passed']}" for it in (before, after))
    return f"{failed}, {status['retry']['conclusion']} by {rates}, {took}"


def main() -> None:
    parser = harness.flags(__doc__)
    parser.add_argument("--against", nargs="*", default=[], help="other builds, which take turns with it")
    parser.add_argument("--steps", nargs="+", default=["search", "shrink", "why", "retry-unfixed", "retry"])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--search-for", default="30s")
    options = parser.parse_args()
    for step in options.steps:
        for binary in [*options.against, options.lockstep] * options.rounds:
            with tempfile.TemporaryDirectory() as folder:
                print(
                    f"{step} {binary}: {measure(harness.Scratch(binary, Path(folder)), step, options.search_for)}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
