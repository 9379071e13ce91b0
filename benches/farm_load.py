#!/usr/bin/env python3
"""Runs one episode many times on a farm, and prints its throughput, pauses and losses as JSON.

Other flags go to `lockstep run`, as in: farm_load.py EPISODE --repeat N

The farm is the one that LOCKSTEP_SERVER and LOCKSTEP_TOKEN name. Break it as you like meanwhile: the exit code is 1
unless every episode passed, each with one verdict. With --seconds the batch is cancelled after that long.
"""

import collections
import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable
from typing import Any

from harness import flags

BUCKET_SECONDS = 5
DAY_SECONDS = 86_400


def spread(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values) or [0.0]
    shares = {"min": 0.0, "p50": 0.5, "p99": 0.99, "max": 1.0}
    return {name: round(ordered[round(share * (len(ordered) - 1))], 3) for name, share in shares.items()}


class Batch:
    def __init__(self, lockstep: str, run_flags: list[str]) -> None:
        self.lockstep = lockstep
        self.name = subprocess.check_output([lockstep, "run", "--detach", *run_flags], text=True).strip()
        self.submitted = time.monotonic()
        self.ended = threading.Event()
        # Episodes leave the queue in order, so this is when each one was first started, to a quarter of a second.
        self.started: list[float] = []
        self.running: list[int] = []

    def now(self) -> float:
        return time.monotonic() - self.submitted

    def status(self) -> Any:
        return json.loads(subprocess.check_output([self.lockstep, "batches", self.name, "--json"]))

    def watch(self, seconds: float) -> None:
        while not self.ended.is_set() and self.now() < seconds:
            asked, status = self.now(), self.status()
            self.started += [asked] * (status["episodes"] - status["queued"] - len(self.started))
            self.running.append(status["running"])
            self.ended.wait(0.25)
        subprocess.run([self.lockstep, "cancel", self.name], check=True, stdout=subprocess.DEVNULL)

    def collect(self) -> list[tuple[float, Any]]:
        with tempfile.TemporaryDirectory() as out:
            command = [self.lockstep, "collect", self.name, "--json", "--brief", "--out", out]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as collector:
                verdicts = [(self.now(), json.loads(line)) for line in collector.stdout or []]
        return [(at, report) for at, report in verdicts if "cancelled" not in (report["reason"] or "")]


def summarize(batch: Batch, verdicts: list[tuple[float, Any]]) -> dict[str, Any]:
    status, reports = batch.status(), [report for _, report in verdicts]
    numbers = [int(report["folder"].rpartition("-")[2]) if status["repeat"] > 1 else 0 for report in reports]
    last = max((at for at, _ in verdicts), default=1.0)
    buckets = collections.Counter(int(at // BUCKET_SECONDS) for at, _ in verdicts)
    starts = batch.started + [last] * (max(numbers, default=0) + 1 - len(batch.started))
    walls_by_host = collections.defaultdict(list)
    for report in reports:
        for host in set(report["hosts"].values()):
            walls_by_host[host].append(report["wall_seconds"])
    return {
        "episodes": status["episodes"] if status["state"] == "finished" else len(reports),
        "outcomes": collections.Counter(report["outcome"] for report in reports),
        "double_verdicts": len(numbers) - len(set(numbers)),
        "attempts": collections.Counter(report["attempts"] for report in reports),
        "seconds": round(last, 1),
        "episodes_a_day": round(len(reports) / last * DAY_SECONDS),
        f"verdicts_each_{BUCKET_SECONDS}s": [buckets[index] for index in range(max(buckets, default=0) + 1)],
        "clusters_at_once": spread(batch.running),
        "start_to_verdict_seconds": spread(at - starts[n] for (at, _), n in zip(verdicts, numbers, strict=True)),
        "wall_seconds": spread(report["wall_seconds"] for report in reports),
        # What holds the last episodes back: a late start, an uneven share, or a slow host.
        "started_after_seconds": spread(batch.started),
        "episodes_of_a_host": spread(map(len, walls_by_host.values())),
        "median_wall_seconds_of_a_host": spread(map(statistics.median, walls_by_host.values())),
        "speed": spread(report["cluster_seconds"] / max(report["wall_seconds"], 1e-9) for report in reports),
        "warps": spread(report["warps"] for report in reports),
        # Each of these is one figure from each episode's report, so `max` bounds the figure for all warps together.
        **{
            f"{kind}_{figure}": spread(report[kind][figure] for report in reports)
            for kind in ("pause_us", "cross_host_pause_us")
            for figure in ("p50", "p99")
        },
        "failures": [report["reason"] for report in reports if report["outcome"] != "pass"][:5],
    }


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("--seconds", type=float, default=float("inf"))
    options, run_flags = parser.parse_known_args()
    batch = Batch(options.lockstep, run_flags)
    watcher = threading.Thread(target=batch.watch, args=(options.seconds,))
    watcher.start()
    try:
        verdicts = batch.collect()
    finally:
        batch.ended.set()
        watcher.join()
    summary = summarize(batch, verdicts)
    print(json.dumps({"batch": batch.name, **summary}))
    return int(summary["outcomes"]["pass"] != summary["episodes"] or summary["double_verdicts"] > 0)


if __name__ == "__main__":
    sys.exit(main())
