#!/usr/bin/env python3
"""Times `lockstep check-history` on a simulated store's list-append transactions, with their parsing.

A valid history is checked for strict serializability. So is one of a store that is only read committed, which is full
of cycles. Ten million transactions take 3.5 GB in the temporary folder.
"""

import json
import os
import statistics
import subprocess
import tempfile
import time

from harness import REPOSITORY, flags

parser = flags(__doc__)
parser.add_argument("--transactions", type=int, nargs="+", default=[100_000, 1_000_000, 10_000_000])
parser.add_argument("--repeats", type=int, default=3)
given = parser.parse_args()
simulate = ["cargo", "run", "--quiet", "--release", "--package", "lockstep-history", "--example", "simulated_history"]


def check(path: str, expected: str) -> tuple[float, int]:
    """The seconds that it takes, and its most memory in MiB."""
    began = time.monotonic()
    command = [given.lockstep, "--json", "check-history", path, "--model", "list-append"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout and json.load(process.stdout)["outcome"] == expected
        _, _, usage = os.wait4(process.pid, 0)
    return time.monotonic() - began, usage.ru_maxrss // 1024


print(f"on {len(os.sched_getaffinity(0))} cores\nstore   transactions  file MB  seconds  a second   MiB")
for store, outcome in [("atomic", "pass"), ("locks", "fail")]:
    for count in given.transactions:
        with tempfile.NamedTemporaryFile() as file:
            subprocess.run([*simulate, store, str(count)], stdout=file, cwd=REPOSITORY, check=True)
            seconds, mib = zip(*(check(file.name, outcome) for _ in range(given.repeats)), strict=True)
            median, size = statistics.median(seconds), os.path.getsize(file.name) / 1e6
            print(f"{store:7} {count:12,} {size:8.0f} {median:8.2f} {count / median:9,.0f} {max(mib):5}", flush=True)
