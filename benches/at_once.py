#!/usr/bin/env python3
"""Times many commands at once, each on cores of its own, so that a large idle machine measures a build in one go.

Each line of input is `NAME CORES RUNS COMMAND`, such as `etcd 1 5 $RUN examples/etcd/etcd.toml`. The shell runs the
command in an empty cache, with the build in $LOCKSTEP and its `run --json` in $RUN. A line of output has each run's
seconds, and what the last run said of itself. The exit code is 1 unless every run exited with 0.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from harness import flags

SHOWN = ("outcome", "passed", "attempts", "lost_attempts", "wall_seconds", "shared_seconds", "cluster_seconds")


def brief(value: object) -> str:
    if isinstance(value, dict):
        return "/".join(map(brief, value.values()))
    return f"{value:.1f}" if isinstance(value, float) else str(value)


def measure(binary: str, limit: int, name: str, cores: list[int], runs: int, command: str) -> tuple[bool, str]:
    pinned = ["timeout", "--kill-after=10", str(limit), "taskset", "-c", ",".join(map(str, cores)), "sh", "-c", command]
    times, failure, said = [], "", ""
    for _ in range(runs):
        with tempfile.TemporaryDirectory() as scratch:
            run = f"{binary} run --json --out {scratch}/out"
            env = os.environ | {"LOCKSTEP": binary, "RUN": run, "XDG_CACHE_HOME": scratch, "TMPDIR": scratch}
            began = time.monotonic()
            done = subprocess.run(pinned, env=env, capture_output=True, text=True, check=False)
            times.append(f"{time.monotonic() - began:.2f}{'!' if done.returncode else ''}")
        printed = (line for line in done.stdout.splitlines() if line.startswith("{"))
        report = json.loads(next(printed, "{}"))
        said = " ".join(f"{key[:4]}={brief(report[key])}" for key in SHOWN if key in report)
        if done.returncode:
            reason = report.get("failures") or report.get("reason") or done.stderr[-120:]
            failure = f" EXIT {done.returncode}: {str(reason)[:120]!r}"
    return not failure, f"{name} {' '.join(times)} {said}{failure}"


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("--limit", type=int, default=600, help="the seconds that one run may take")
    options = parser.parse_args()
    free, jobs = sorted(os.sched_getaffinity(0)), []
    for line in filter(str.strip, sys.stdin):
        name, cores, runs, command = line.split(maxsplit=3)
        if int(cores) > len(free):
            parser.error(f"too few cores are left for {name}")
        jobs.append((name, [free.pop() for _ in range(int(cores))], int(runs), command))
    with ThreadPoolExecutor(len(jobs) or 1) as pool:
        results = list(pool.map(lambda job: measure(options.lockstep, options.limit, *job), jobs))
    print(*(line for _, line in results), sep="\n")
    return int(not all(passed for passed, _ in results))


if __name__ == "__main__":
    sys.exit(main())
