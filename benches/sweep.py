#!/usr/bin/env python3
"""Times one sweep of an etcd episode, from `lockstep run` to its last result, and prints the figures as JSON.

It uses the farm that LOCKSTEP_SERVER and LOCKSTEP_TOKEN name, whose hosts all need etcd and Python. With --machines
it makes one here instead, of agents that each have cores of their own, and also gives the CPU time of those cores.

  sweep.py --count 400                       the cluster of examples/etcd/branches.toml, forked at 20 s
  sweep.py --long --count 100 [--late]       faults anywhere in nine minutes, forked at 20 s or each at its first fault
  sweep.py --machines 4 --kill-after 5       the first base run's host dies
"""

import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from harness import REPOSITORY, Scratch, flags, scratch_for

EXAMPLE = REPOSITORY / "examples/etcd"


def episode(options: Any) -> str:
    text = (EXAMPLE / "branches.toml").read_text().partition("[[branch]]")[0].replace('"app"', f'"{EXAMPLE}/app"')
    text += f"[[sweep]]\ncount = {options.count}\nlasting = ['1s', '30s']\n"
    text += f"trunks = {options.trunks}\n" if options.trunks else ""
    if options.long:
        text = text.replace('"3m"', '"10m"').replace('"120"', '"540"')
        text += "gap = ['20s', '500s']\n" if options.late else "gap = ['0s', '480s']\n"
    return re.sub("fork_at.*", "", text) if options.late else text


def busy_seconds(cores: list[int]) -> float:
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    # The columns are user, nice, system, idle, iowait, irq and softirq.
    ticks = sum(
        int(row[column]) for row in rows if row[0] in [f"cpu{core}" for core in cores] for column in (1, 2, 3, 6, 7)
    )
    return ticks / os.sysconf("SC_CLK_TCK")


def kill_first_host(farm: Scratch) -> None:
    host = json.loads(farm.lockstep("hosts", "--json").splitlines()[0])
    os.kill(host["pid"], 9)


def sweep(farm: Scratch, file: str) -> dict[str, Any]:
    began, command = time.monotonic(), [farm.binary, "run", file, "--json", "--brief"]
    with subprocess.Popen(command, cwd=farm.folder, env=farm.env, stdout=subprocess.PIPE) as run:
        verdicts = [(round(time.monotonic() - began, 2), json.loads(line)) for line in run.stdout or []]
    return {
        "seconds": round(time.monotonic() - began, 2),
        "first_median_and_last_verdict": [verdicts[index][0] for index in (0, len(verdicts) // 2, -1)],
        "outcomes": collections.Counter(report["outcome"] for _, report in verdicts),
        "hosts_used": len({report["hosts"]["driver"] for _, report in verdicts}),
        "verdicts_after_a_retry": [at for at, report in verdicts if report["attempts"] > 1][-20:],
    }


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("--count", type=int, default=400)
    parser.add_argument("--trunks", type=int)
    parser.add_argument("--long", action="store_true")
    parser.add_argument("--late", action="store_true")
    parser.add_argument("--machines", type=int, default=0)
    parser.add_argument("--cores", type=int, default=2, help="of each such machine")
    parser.add_argument("--kill-after", type=float, metavar="SECONDS", help="needs --machines")
    options = parser.parse_args()
    if options.kill_after and not options.machines:
        parser.error("--kill-after needs --machines")
    cores = sorted(os.sched_getaffinity(0), reverse=True)[: options.machines * options.cores]
    shares = [cores[index :: options.machines] for index in range(options.machines)]
    with scratch_for(options.lockstep) as scratch, contextlib.ExitStack() as stack:
        if shares:
            scratch = stack.enter_context(scratch.machines(shares))
        else:
            scratch.env = dict(os.environ)
        if options.kill_after:
            threading.Timer(options.kill_after, kill_first_host, [scratch]).start()
        before = busy_seconds(cores)
        figures = sweep(scratch, scratch.write(episode(options)))
        print(json.dumps(figures | ({"cpu_seconds": round(busy_seconds(cores) - before, 1)} if cores else {})))
    return int(figures["outcomes"]["pass"] != options.count)


if __name__ == "__main__":
    sys.exit(main())
