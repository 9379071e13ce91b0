#!/usr/bin/env python3
"""Says where the time of a run of `suite.py` went on a farm, as tables in Markdown.

On a real farm, run `watch NAME > NAME.jsonl` on each host, with its agent's name and on its agent's cores. Then run
`suite.py --keep FOLDER > FOLDER.json`, and give both to `table`. The hosts' dates must agree to a second.
`local` does all that on this machine, whose cores it shares out among agents. Its other flags go to `suite.py`.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from harness import REPOSITORY, flags, scratch_for

# The columns of `/proc/stat` for each use of a core.
USES = {"computing": (1, 2, 3), "network": (6, 7), "disk": (5,), "stolen": (8,), "idle": (4,)}
FULL = 0.8
Row = dict[str, Any]


def samples(name: str, cores: list[int]) -> Iterator[Row]:
    """One each second, with counts since the machine booted."""
    own = {f"cpu{core}" for core in cores}
    while True:
        rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own]
        used = {use: sum(int(row[column]) for row in rows for column in columns) for use, columns in USES.items()}
        links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        # A tunnel's bytes count again on the link that carries it, so only the busiest link is taken.
        received = max((int(link[1]) for link in links if link[0] != "lo"), default=0)
        yield {"host": name, "cores": len(rows), "date": time.time(), "received": received, **used}
        time.sleep(1)


@dataclass
class Host:
    name: str
    cores: int
    # For each second of the run: when it ended, and the share of each use in it.
    seconds: list[tuple[float, dict[str, float]]] = field(default_factory=list)
    received: int = 0
    reports: list[Row] = field(default_factory=list)

    def full_at(self) -> list[float]:
        return [at for at, shares in self.seconds if shares["idle"] + shares["disk"] <= 1 - FULL] or [math.inf]

    def verdicts_at(self) -> list[float]:
        return [report["at"] for report in self.reports] or [math.inf]


def hosts_of(rows: list[Row], reports: list[Row], began: float, seconds: float) -> list[Host]:
    hosts = {row["host"]: Host(row["host"], row["cores"]) for row in rows}
    for host in hosts.values():
        own = [row for row in rows if row["host"] == host.name and began <= row["date"] <= began + seconds + 1]
        for before, after in pairwise(own):
            ticks = {use: max(after[use] - before[use], 0) for use in USES}
            host.seconds.append((after["date"] - began, {use: ticks[use] / (sum(ticks.values()) or 1) for use in USES}))
            host.received += after["received"] - before["received"]
        host.reports = [report for report in reports if report["host"] == host.name]
    return list(hosts.values())


def share_of(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def show(heading: list[str], rows: list[list[object]]) -> None:
    for row in [list[object](heading), list[object](["---"] * len(heading)), *rows]:
        print("|", " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def show_limit(hosts: list[Host], reports: list[Row], figures: Row) -> None:
    """No episode can begin before the first boot has ended, and then the cores must do the rest of the work."""
    boots: dict[str, float] = {}
    for report in reports:
        boots[report["boot"]] = max(boots.get(report["boot"], 0.0), report["shared_seconds"])
    first = min((seconds for seconds in boots.values() if seconds > 0), default=0.0)
    work = sum(report["wall_seconds"] for report in reports) + sum(max(it - first, 0) for it in boots.values())
    cores = sum(host.cores for host in hosts)
    longest = max(report["shared_seconds"] + report["wall_seconds"] for report in reports if report["attempts"] == 1)
    limit = max(first + work / cores, longest)
    rows: list[list[object]] = [
        [
            f"{len(reports)} episodes on {len(hosts)} hosts with {cores} cores, from {len(boots)} boots",
            figures["seconds"],
        ],
        [f"the quickest boot, {first:.0f} s, and then {work:,.0f} core-seconds on all cores", first + work / cores],
        ["the longest episode, with its boot", longest],
        [
            "**the limit,** which is the larger of those two",
            f"**{limit:.0f}**, or {limit / figures['seconds']:.2f} of the run",
        ],
    ]
    show(["", "seconds"], rows)


def show_phases(hosts: list[Host]) -> None:
    phases: dict[str, Callable[[Host], float]] = {
        "has its files and a trunk, and its cores are full": lambda host: host.full_at()[0],
        "gives its first verdict": lambda host: min(host.verdicts_at()),
        "has full cores for the last time": lambda host: host.full_at()[-1],
        "gives its last verdict": lambda host: max(host.verdicts_at()),
    }
    times = {phase: [float(when(host)) for host in hosts] for phase, when in phases.items()}
    rows: list[list[object]] = [[phase, *(share_of(own, it) for it in (0.5, 0.9, 1))] for phase, own in times.items()]
    show(["the second at which a host", "half of the hosts", "90%", "the last"], rows)


def show_uses(hosts: list[Host]) -> None:
    until = share_of([max(host.verdicts_at()) for host in hosts], 0.9)
    names = {
        "network": "sending and receiving, in interrupts",
        "disk": "on disk",
        "stolen": "waiting for the VM's host",
    }
    waits = ["waiting for files and boots", "waiting between episodes", "waiting with nothing left to start"]
    used = dict.fromkeys(["computing", *names.values(), *waits], 0.0)
    for host in hosts:
        full = host.full_at()
        for at, shares in (second for second in host.seconds if second[0] <= until):
            for use, share in shares.items():
                wait = waits[(at > full[0]) + (at > full[-1])]
                used[wait if use == "idle" else names.get(use, use)] += share * host.cores
    rows: list[list[object]] = [[use, f"{share / sum(used.values()):.1%}"] for use, share in used.items()]
    rows.append(
        ["received by the median host", f"{statistics.median(host.received for host in hosts) / 2**20:,.0f} MiB"]
    )
    show([f"the cores' time up to {until:.0f} s, when 90% of the hosts were done", "share"], rows)


def show_last(hosts: list[Host], reports: list[Row]) -> None:
    """Episodes that have as many members are taken to be alike."""

    def usual(report: Row) -> float:
        return float(
            statistics.median(it["wall_seconds"] for it in reports if it["hosts"].keys() == report["hosts"].keys())
        )

    ratios = {report["name"]: report["wall_seconds"] / usual(report) for report in reports}
    slowness = {host.name: statistics.median([ratios[it["name"]] for it in host.reports] or [1]) for host in hosts}

    def why(report: Row) -> str:
        of_host = slowness.get(report["host"], 1)
        causes = {
            "a lost attempt": report["attempts"] > 1,
            f"its host takes {of_host:.2f} times as long": of_host > 1.15,
            f"it took {ratios[report['name']] / of_host:.1f} times as long as its like": ratios[report["name"]]
            > 1.3 * of_host,
        }
        return (
            "; ".join(cause for cause, holds in causes.items() if holds) or "it started late, or waited for its turns"
        )

    def row(report: Row) -> list[object]:
        return [report["name"], report["host"], report["at"], float(report["wall_seconds"]), why(report)]

    columns = ["host", "ended at", "own seconds", "why"]
    lasts = [max(host.reports, key=lambda it: it["at"]) for host in hosts if host.reports]
    lasts.sort(key=lambda it: -it["at"])
    show(["the last verdicts of the last hosts", *columns], list(map(row, lasts[: len(hosts) // 10 + 1])))
    slowest = sorted(reports, key=lambda it: -it["wall_seconds"])[: math.ceil(len(reports) / 100)]
    median = statistics.median(report["wall_seconds"] for report in reports)
    show([f"the slowest 1% of episodes, where the median took {median:.0f} s", *columns], list(map(row, slowest)))


def table(rows: list[Row], figures: Row, folder: Path) -> None:
    # `suite.py` writes the reports as its command ends.
    began = (folder / "reports.jsonl").stat().st_mtime - figures["seconds"]
    reports = [json.loads(line) for line in (folder / "reports.jsonl").read_text().splitlines()]
    for report in reports:
        report |= {"host": next(iter(report["hosts"].values()), ""), "at": report["ended_at_s"] + 0.5 - began}
    hosts = hosts_of(rows, reports, began, figures["seconds"])
    print(f"{figures['episodes_an_hour']:,} episodes an hour.", end=" ")
    print(f"Wrong verdicts: {len(figures['wrong'])}. Lost attempts: {figures['lost_attempts']}.\n")
    show_limit(hosts, reports, figures)
    show_phases(hosts)
    show_uses(hosts)
    show_last(hosts, reports)


def local(options: argparse.Namespace, suite_flags: list[str]) -> int:
    cores, rows = sorted(os.sched_getaffinity(0)), list[Row]()
    each = len(cores) // options.hosts
    shares = [cores[nth * each : (nth + 1) * each] for nth in range(options.hosts)]
    with scratch_for(options.lockstep) as scratch, scratch.machines(shares, "--cores", str(each)) as farm:
        for nth, share in enumerate(shares):
            threading.Thread(target=rows.extend, args=(samples(f"h{nth}", share),), daemon=True).start()
        folder = options.keep or scratch.folder / "suite"
        command = [sys.executable, REPOSITORY / "benches/suite.py", "--lockstep", farm.binary, "--keep", folder]
        suite = subprocess.run([*command, *suite_flags], env=farm.env, stdout=subprocess.PIPE, check=False)
        table(list(rows), json.loads(suite.stdout), folder)
    return suite.returncode


def main() -> int:
    parser = flags(__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("watch").add_argument("name")
    of_table = verbs.add_parser("table")
    of_table.add_argument("folder", type=Path)
    of_table.add_argument("samples", type=Path, nargs="+")
    of_local = verbs.add_parser("local")
    of_local.add_argument("--hosts", type=int, default=2)
    of_local.add_argument("--keep", type=Path, help="as for suite.py")
    options, rest = parser.parse_known_args()
    if options.verb == "local":
        return local(options, rest)
    options = parser.parse_args()
    if options.verb == "watch":
        for row in samples(options.name, sorted(os.sched_getaffinity(0))):
            print(json.dumps(row), flush=True)
    rows = [json.loads(line) for path in options.samples for line in path.read_text().splitlines()]
    table(rows, json.loads(Path(f"{options.folder}.json").read_text()), options.folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
