#!/usr/bin/env python3
"""Fills a farm of many agents on this machine with small clusters, and times each from submission to start.

Each cluster is one sleeping member. They arrive in batches at a steady rate. The wait ends when the controller hears
that the agent has launched the cluster. Whole episodes are then run through the full farm and timed from outside.
"""

import argparse
import json
import os
import time
import urllib.request
from pathlib import Path

from harness import Scratch, flags, scratch_for

EPISODE = 'warp = "off"\n[[member]]\nname = "m"\nverdict = true\ncommand = ["sleep", "{seconds}"]\n'
PROBES = 100


class Api:
    def __init__(self, farm: Scratch) -> None:
        self.server, self.token = farm.env["LOCKSTEP_SERVER"], farm.env["LOCKSTEP_TOKEN"]
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call(self, path: str, body: object = None) -> str:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data, method = (None, "GET") if body is None else (json.dumps(body).encode(), "PUT")
        with self.opener.open(urllib.request.Request(self.server + path, data, headers, method=method)) as answer:
            return str(answer.read().decode())

    def metrics(self) -> dict[str, float]:
        samples = (line.rpartition(" ") for line in self.call("/metrics").splitlines() if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}


def wait_bound(metrics: dict[str, float], share: float) -> float:
    """The least bucket bound that this share of the waits are under."""
    wanted = share * metrics["lockstep_queue_wait_seconds_count"]
    buckets = ((name, count) for name, count in metrics.items() if name.startswith("lockstep_queue_wait_seconds_b"))
    return min(float(name.split('"')[1]) for name, count in buckets if count >= wanted)


def usage(pid: int) -> tuple[float, int, int]:
    """A process's CPU seconds, resident MiB and descriptors."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds, int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20, len(os.listdir(f"/proc/{pid}/fd"))


def machine() -> tuple[int, int]:
    """The machine's tasks, and its available MiB."""
    available_kib = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    return int(Path("/proc/loadavg").read_text().split()[3].split("/")[1]), available_kib >> 10


def measure(options: argparse.Namespace, farm: Scratch, pid: int) -> dict[str, object]:
    api = Api(farm)
    figures: dict[str, object] = {}
    for name, seconds in ("sleeper", 3000), ("probe", 0):
        farm.write(EPISODE.format(seconds=seconds), name)
    episode = json.loads(farm.lockstep("check", "--json", "sleeper.toml"))

    began = time.monotonic()
    for sent in range(0, options.clusters, options.batch):
        time.sleep(max(0.0, began + sent / options.rate - time.monotonic()))
        api.call(f"/v1/batches/b{sent}", {"episodes": [episode], "repeat": options.batch})
    while (metrics := api.metrics())["lockstep_queue_wait_seconds_count"] < options.clusters:
        if time.monotonic() - began > options.clusters / options.rate + 60:
            break
        time.sleep(0.1)
    figures["fill_seconds"] = round(time.monotonic() - began, 1)
    figures["wait_seconds_under"] = {f"p{share}": wait_bound(metrics, share / 100) for share in (50, 99, 100)}

    began, cpu_seconds, probes = time.monotonic(), usage(pid)[0], []
    for _ in range(PROBES):
        asked = time.monotonic()
        farm.lockstep("run", "probe.toml")
        probes.append(round(time.monotonic() - asked, 3))
    probes.sort()
    figures["whole_episode_seconds"] = {"p50": probes[PROBES // 2], "p99": probes[-2], "max": probes[-1]}
    used_seconds, resident_mib, descriptors = usage(pid)
    cores = round((used_seconds - cpu_seconds) / (time.monotonic() - began), 2)
    figures["controller"] = {"cores": cores, "resident_mib": resident_mib, "descriptors": descriptors}
    metrics = api.metrics()
    return figures | {name: metrics[f"lockstep_{name}"] for name in ("clusters", "retries_total", "hosts_lost_total")}


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--clusters", type=int, default=5000)
    parser.add_argument("--batch", type=int, default=25, help="clusters in each submission")
    parser.add_argument("--rate", type=float, default=250, help="clusters a second")
    options = parser.parse_args()
    began, (tasks, available_mib) = time.monotonic(), machine()
    with scratch_for(options.lockstep) as scratch, scratch.farm(options.agents) as (farm, pid):
        figures = {"up_seconds": round(time.monotonic() - began, 1), **measure(options, farm, pid)}
        figures["machine"] = {"more_tasks": machine()[0] - tasks, "more_mib": available_mib - machine()[1]}
        print(json.dumps(figures))


if __name__ == "__main__":
    main()
