#!/usr/bin/env python3
"""Makes a suite of kubeadm episodes from a seed, runs it from cold as one command, and prints the figures as JSON.

Each has six or seven nodes and lasts nine minutes, in one of four shapes, with its own test's settings and fault times.
A sixth have plain faults, and the others a branch and one of two later starts. A tenth are meant to fail.
The nodes' image is built first. Other flags go to `lockstep run`. The exit code is 1 unless every verdict is right.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import GUESTS, build_node_image, episode_text, flags, new_cache

SECONDS = 540
SAMPLE_SECONDS = 10
KINDS = ("eviction", "rollout", "volumes", "writes", "jobs", "scaling")
# How a test ends if all is as it should be, but its settings ask for something else.
INTENDED_FAILURE = "test exited with 7"
CONTROL, WORKER = "kind-control-plane", "kind-worker"

Table = dict[str, Any]


@dataclass(frozen=True)
class Shape:
    controls: int
    workers: int
    proxy_mode: str
    begin_times: tuple[int, int]
    weight: int

    def start(self) -> int:
        """When the test starts by default."""
        return 45 + 15 * self.controls

    def waits(self, until: int) -> list[Table]:
        """Steps that have the test start later. Those for the earlier time lead to the later one."""
        times = sorted({self.start(), *(at for at in self.begin_times if at <= until)})
        return [{"run": ["sleep", str(end - begin)], "inputs": []} for begin, end in itertools.pairwise(times)]

    def names(self) -> list[str]:
        nodes = [node(CONTROL, nth) for nth in range(self.controls)] + [
            node(WORKER, nth) for nth in range(self.workers)
        ]
        return nodes + ["kind-external-load-balancer"] * (self.controls > 1) + ["test"]


def node(role: str, nth: int) -> str:
    return f"{role}{nth + 1 if nth else ''}"


SHAPES = (
    Shape(1, 6, "iptables", (60, 75), 33),
    Shape(1, 5, "nftables", (60, 90), 33),
    Shape(3, 3, "iptables", (120, 135), 15),
    Shape(3, 3, "nftables", (120, 150), 15),
)


def faults(kind: str, victim: str, shape: Shape, dice: random.Random) -> list[Table]:
    """A kind's fault, and its recovery action if it has one."""
    power_loss = [{"kill": victim}, {"restart": victim}]
    cut: list[Table] = [{"partition": [[victim], [name for name in shape.names() if name != victim]]}, {"heal": True}]
    signal = {"member": victim, "process": dice.choice(["kubelet", "containerd"]), "signal": "KILL"}
    choices: dict[str, list[list[Table]]] = {
        "eviction": [power_loss],
        "rollout": [cut],
        "volumes": [power_loss],
        "writes": [power_loss, cut] if shape.controls > 1 else [power_loss],
        "jobs": [[{"signal": signal}]],
        "scaling": [[{"freeze": victim}, {"thaw": victim}]],
    }
    return dice.choice(choices[kind])


def episode(name: str, shape: Shape, kind: str, forks: bool, fails: bool, dice: random.Random) -> Table:
    start = dice.choice(shape.begin_times) if forks else shape.start()
    fault_at = max(shape.begin_times) + dice.randrange(40, 100) - start
    undo_at = fault_at + dice.randrange(90, 130)
    victim, bystander = (node(WORKER, nth) for nth in dice.sample(range(shape.workers), 2))
    victim = node(CONTROL, dice.randrange(shape.controls)) if kind == "writes" else victim
    count = dice.randrange(3, 8)
    settings = {"kind": kind, "name": f"app{dice.randrange(10**6)}", "count": count, "wanted": count + fails}
    settings |= {"victim": victim, "bystander": bystander}
    settings |= {"fault": fault_at, "undo": undo_at, "end": SECONDS - start}
    test = {
        "command": ["python3", "driver.py", *(f"{key}={value}" for key, value in settings.items())],
        "env": {"PYTHONPATH": "/run/lockstep"},
    }
    timed = [
        {"at": f"{at}s", **it} for at, it in zip((fault_at, undo_at), faults(kind, victim, shape, dice), strict=False)
    ]
    cluster = {"control_planes": shape.controls, "workers": shape.workers, "proxy_mode": shape.proxy_mode}
    cluster |= {"worker_cpus": 1, "worker_memory": "1GiB", "install": shape.waits(start)}
    table = {"name": name, "limit": "15m", "kubernetes": cluster, "test": test}
    return table | ({"branch": [{"name": "only", "fault": timed}]} if forks else {"fault": timed})


def write_suite(folder: Path, files: int, seed: int) -> dict[str, bool]:
    """Gives each episode's name, and whether it is meant to fail."""
    dice = random.Random(seed)
    shutil.copytree(GUESTS / "suite", folder)
    # Each share is dealt out exactly, so that suites of one size cost about the same.
    pack = [shape for shape in SHAPES for _ in range(shape.weight)]
    shapes = [pack[nth * len(pack) // files] for nth in range(files)]
    unforked = set(range(dice.randrange(6), files, 6))
    failing = set(dice.sample(range(files), files // 10))
    kinds = [kind for _ in range(0, files, len(KINDS)) for kind in dice.sample(KINDS, len(KINDS))]
    meant_to_fail = {}
    for number, nth in enumerate(dice.sample(range(files), files)):
        name = f"e{number:03}-{kinds[nth]}"
        table = episode(name, shapes[nth], kinds[nth], nth not in unforked, nth in failing, dice)
        (folder / f"{name}.toml").write_text(episode_text(table))
        meant_to_fail[name] = nth in failing
    return meant_to_fail


def idle_seconds() -> float:
    """Of the cores that this process may use, since the machine booted."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in own) / os.sysconf("SC_CLK_TCK") / len(own)


def run_watched(command: list[str], folder: Path, env: dict[str, str]) -> tuple[bytes, list[int]]:
    """Gives what a command printed, and how busy the cores were in each `SAMPLE_SECONDS`, in percent."""
    busy = []
    with subprocess.Popen(command, cwd=folder, env=env, stdout=subprocess.PIPE) as process:
        while True:
            began, idle, printed = time.monotonic(), idle_seconds(), None
            with contextlib.suppress(subprocess.TimeoutExpired):
                printed = process.communicate(timeout=SAMPLE_SECONDS)[0]
            busy.append(round(100 - 100 * (idle_seconds() - idle) / (time.monotonic() - began)))
            if printed is not None:
                return printed, busy


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("--files", type=int, default=96)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for the files, their reports and failed results")
    parser.add_argument("--write-only", action="store_true", help="with --keep: run nothing")
    options, run_flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch, "suite")
        meant_to_fail = write_suite(folder, options.files, options.seed)
        if options.write_only:
            return 0
        command = [
            options.lockstep,
            "run",
            *(f"{name}.toml" for name in meant_to_fail),
            "--json",
            "--brief",
            *run_flags,
        ]
        build_node_image(options.lockstep)
        # Any other Python than the system's would be sent along with all its packages.
        env = os.environ | {"XDG_CACHE_HOME": new_cache(Path(scratch, "cache")), "PATH": os.defpath}
        began, idle = time.monotonic(), idle_seconds()
        printed, timeline = run_watched(command, folder, env)
        seconds, idle = time.monotonic() - began, idle_seconds() - idle
        (folder / "reports.jsonl").write_bytes(printed)
    reports = {report["name"].partition(".")[0]: report for report in map(json.loads, printed.splitlines())}
    wrong = {}
    for name, fails in meant_to_fail.items():
        report = reports.get(name, {"outcome": "none", "reason": "no verdict"})
        if not (report["reason"] == INTENDED_FAILURE if fails else report["outcome"] == "pass"):
            wrong[name] = f"{report['outcome']}: {report['reason']}"
    own_seconds = [report["wall_seconds"] for report in reports.values()] or [0]
    right = len(meant_to_fail) - len(wrong)
    figures = {
        "wrong": wrong,
        "right": right,
        "boots": len({json.dumps(report["boot"]) for report in reports.values()}),
        "lost_attempts": sum(report["attempts"] - 1 for report in reports.values()),
        "own_seconds": {"sum": round(sum(own_seconds)), "median": round(statistics.median(own_seconds), 1)},
        "busy_percent": {"mean": round(100 - 100 * idle / seconds), "timeline": timeline},
        "seconds": round(seconds, 1),
        "episodes_an_hour": round(right * 3600 / seconds),
    }
    print(json.dumps(figures))
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main())
