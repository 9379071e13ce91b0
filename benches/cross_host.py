#!/usr/bin/env python3
"""Measures the pauses of warps that cross hosts, by default on a farm of agent processes on this machine.

crowd:   many clusters of 8 at spread 4, each paced by slow flushes, optionally with one agent stopped half the time.
outside: one cluster that only sleeps. It times the warps as they appear in the logs, to check the reported pauses.
profile: the profile at spread 4 and on one host, in turn: its speed and all its pauses.
shared:  the profile at spread 4, with as many shards to a core as on a full farm; and a ring beside spinning programs.
beats:   many short, busy clusters at spread 4, as many at once as the farm admits.
hops:    rings whose pauses all take one hop, or all two. It uses the farm that LOCKSTEP_SERVER names, if any.

--delay-us delays every packet one way, in a network namespace of its own. That takes root, and the first of the cores.
"""

import argparse
import json
import mmap
import os
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

from harness import GUESTS, REPOSITORY, Scratch, flags, member, scratch_for

MEMBERS = 8
SPREAD = 4
# Each warp is followed by a flush this long, which makes a little over 20 warps a second.
FLUSH_MS = 45
STOPPED_SECONDS = 0.5
# One flush this long at each end keeps a cluster from warping while the others boot or end.
CALM_SECONDS = 7
# The layout of a warp log's `tail` page, in 64-bit words.
TAIL_SLOTS, SLOT_WORDS = 512, 4
INSIDE = "LOCKSTEP_BENCH_INSIDE"
# What this machine sends itself goes to the device `delay`, and only what comes from there is delivered.
DETOUR = """
ip link set lo up; ip tuntap add mode tun name delay; ip link set delay mtu 65000 txqueuelen 10000 up
echo 1 | tee /proc/sys/net/ipv4/conf/delay/accept_local > /proc/sys/net/ipv4/conf/delay/route_localnet
ip rule add pref 100 lookup local; ip rule del pref 0; ip rule add pref 10 iif lo lookup 10
ip route add default dev delay src 127.0.0.1 table 10
"""


@contextmanager
def delayed_links(binary: str, delay_us: int | None) -> Iterator[None]:
    if delay_us is None:
        yield
        return
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    subprocess.run(["sh", "-ec", DETOUR], check=True)
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    with scratch_for(binary) as scratch:
        program = scratch.compile("../delay.c")
        with subprocess.Popen(["taskset", "-c", str(first), program, str(delay_us)]) as delay:
            try:
                yield
            finally:
                delay.kill()


def hosts(farm: Scratch) -> list[Any]:
    return [json.loads(line) for line in farm.lockstep("hosts", "--json").splitlines()]


def write_ring(farm: Scratch, warps: int, paced: bool, calm: bool = False, tells: bool = False) -> None:
    """Writes ring.toml, in which each wake-up is on another host than the one before."""
    farm.compile("ring.c", "-static")
    command = ["/ring", "{index}", str(MEMBERS), str(warps // MEMBERS), *["flush"] * paced, *["tell"] * tells]
    lines = [
        'limit = "3000d"',
        f"spread = {SPREAD}",
        member("m", command, {"/ring": "ring"}, count=MEMBERS, verdict=True),
    ]
    flushes = [(0, index, FLUSH_MS) for index in range(MEMBERS * paced)]
    if calm:
        last_second = (warps // MEMBERS + 1) * MEMBERS - 1
        flushes += [(1, 0, 1000 * CALM_SECONDS), (MEMBERS + 1, 0, FLUSH_MS)]
        flushes += [(last_second - 1, MEMBERS - 1, 1000 * CALM_SECONDS)]
    for second, index, flush_ms in flushes:
        lines += ["[[fault]]", f'at = "{second}s"', f'disk = {{ member = "m{index}", flush = "{flush_ms}ms" }}']
    farm.write("\n".join(lines), "ring")


def pooled_us(records: list[Any], share: float, pauses: str = "cross_host_pauses") -> float:
    """A quantile over all the records' pauses: the top of its bucket, of which a power of two has 8."""
    counts: Counter[int] = Counter()
    for record in records:
        counts.update(dict(enumerate(record[pauses]["counts"])))
    sums = accumulate(counts[bucket] for bucket in range(len(counts)))
    bucket = next(bucket for bucket, seen in enumerate(sums) if seen >= share * counts.total())
    shift = max(bucket // 8 - 1, 0)
    return ((bucket - 8 * shift + 1) << shift) / 1000


def results(folders: list[Path]) -> tuple[list[Any], list[Any]]:
    reports = [json.loads((folder / "report.json").read_text()) for folder in folders]
    return reports, [json.loads((folder / "record.json").read_text())["record"] for folder in folders]


def summarize(title: str, folders: list[Path], calm_seconds: int) -> None:
    reports, records = results(folders)
    rates = [report["warps"] / (report["wall_seconds"] - calm_seconds) for report in reports]
    outcomes = Counter(f"{report['outcome']} at attempt {report['attempts']}" for report in reports)
    print(f"{title}: {dict(outcomes)}")
    print(f"  warps a second: median {statistics.median(rates):.1f}, least {min(rates):.1f}")
    quantiles = ", ".join(f"p{100 * share:g} {pooled_us(records, share):.0f}" for share in (0.5, 0.9, 0.99, 0.999))
    worst_us = max(report["cross_host_pause_us"]["p99"] for report in reports)
    print(f"  cross-host pause in us: {quantiles}; the worst cluster's own p99 {worst_us:.0f}")


def stop_half_the_time(pid: int, done: threading.Event) -> None:
    while not done.wait(STOPPED_SECONDS):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(STOPPED_SECONDS)
        os.kill(pid, signal.SIGCONT)


def crowd(options: argparse.Namespace) -> None:
    with scratch_for(options.lockstep) as scratch, scratch.farm(options.hosts) as (farm, _):
        write_ring(farm, options.seconds * 1000 // FLUSH_MS, paced=True, calm=not options.with_boots)
        victim, done, most_parts = hosts(farm)[0], threading.Event(), [0]

        def count_parts() -> None:
            while not done.wait(5):
                most_parts.append(sum(host["clusters"] for host in hosts(farm)))

        threads = [threading.Thread(target=count_parts)]
        threads += [threading.Thread(target=stop_half_the_time, args=(victim["pid"], done))] * options.stop_one
        for thread in threads:
            thread.start()
        try:
            farm.lockstep("run", "ring.toml", "--repeat", options.clusters, "--jobs", options.clusters, "--out", "out")
        finally:
            done.set()
            for thread in threads:
                thread.join()
        print(f"{max(most_parts) // SPREAD} clusters ran at once on {options.hosts} agents")
        groups: dict[str, list[Path]] = {}
        for report in (farm.folder / "out").glob("*/report.json"):
            slowed = options.stop_one and victim["name"] in json.loads(report.read_text())["hosts"].values()
            groups.setdefault("on the stopped agent" if slowed else "on running agents", []).append(report.parent)
        for title, folders in sorted(groups.items()):
            summarize(title, folders, 0 if options.with_boots else 2 * CALM_SECONDS)


def outside(options: argparse.Namespace) -> None:
    with scratch_for(options.lockstep) as scratch, scratch.farm(SPREAD) as (farm, _):
        write_ring(farm, options.warps, paced=False)
        cluster = farm.lockstep("start", "ring.toml", "--until", "1s").strip()
        tails = []
        for path in farm.folder.glob(f"farm/*/*/clusters/{cluster}/warps/tail"):
            with path.open("rb") as file:
                tails.append(memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).cast("Q"))
        first_seq = json.loads(farm.lockstep("status", cluster, "--json"))["warps"] + 1
        resume = threading.Thread(target=farm.lockstep, args=("resume", cluster))
        resume.start()
        # The host whose member wakes next logs each warp first, just before it runs that member.
        seen_ns = []
        for seq in range(first_seq, options.warps):
            word = seq % TAIL_SLOTS * SLOT_WORDS
            while all(tail[word] < seq for tail in tails):
                pass
            seen_ns.append(time.monotonic_ns())
        resume.join()
        farm.lockstep("wait", cluster)
        reported = json.loads(farm.lockstep("status", cluster, "--json"))["report"]["cross_host_pause_us"]
        gaps_us = [(later - earlier) / 1000 for earlier, later in pairwise(seen_ns)]
        cuts = statistics.quantiles(gaps_us, n=100)
        print(f"between {len(gaps_us)} warps, in us: p50 {cuts[49]:.0f}, p99 {cuts[98]:.0f}, max {max(gaps_us):.0f}")
        print("reported pauses, in us: " + ", ".join(f"{name} {value:.0f}" for name, value in reported.items()))


def run_spread(scratch: Scratch, title: str, episode: object, clusters: int) -> None:
    hosts = [] if scratch.env["LOCKSTEP_SERVER"] else ["--hosts", SPREAD]
    at_once = ["--repeat", clusters, "--jobs", clusters]
    scratch.lockstep("run", episode, "--spread", SPREAD, *hosts, *at_once, "--out", title)
    summarize(title, [report.parent for report in (scratch.folder / title).glob("*/report.json")], 0)


def profile(options: argparse.Namespace) -> None:
    source = REPOSITORY / "examples/profile"
    episode = (source / "profile.toml").read_text().replace('"10800"', f'"{options.steps}"')
    with scratch_for(options.lockstep) as scratch:
        scratch.write(episode.replace('"app"', f'"{source}/app"'))
        for spread in options.spread:
            at_once = ["--repeat", options.clusters, "--jobs", options.clusters]
            scratch.lockstep("run", "episode.toml", "--spread", spread, "--hosts", spread, *at_once, "--out", spread)
            reports, records = results([path.parent for path in scratch.folder.glob(f"{spread}/*/report.json")])
            cluster, busy, wall, warps = (
                sum(report[key] for report in reports)
                for key in ("cluster_seconds", "busy_seconds", "wall_seconds", "warps")
            )
            crossed = sum(report["cross_host_pause_us"]["count"] for report in reports)
            quantiles = (f"p{100 * share:g} {pooled_us(records, share, 'pauses'):.0f}" for share in (0.5, 0.9, 0.99))
            print(
                f"spread {spread}: {wall / len(reports):.2f} s each, {cluster / wall:.2f} times real time,",
                f"{busy / wall:.2f} of it charged; {crossed} of {warps} warps crossed hosts; pause in us:",
                ", ".join(quantiles),
                flush=True,
            )


def shared(options: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))[-8:]
    os.sched_setaffinity(0, cores)
    with scratch_for(options.lockstep) as scratch:
        run_spread(scratch, "the profile", REPOSITORY / "examples/profile/profile.toml", clusters=5)
        write_ring(scratch, 4000, paced=False)
        spinners = [subprocess.Popen(["taskset", "-c", str(core), "sha256sum", "/dev/zero"]) for core in cores]
        try:
            run_spread(scratch, "a ring beside spinners", "ring.toml", clusters=1)
        finally:
            for spinner in spinners:
                spinner.kill()
                spinner.wait()


def beats(options: argparse.Namespace) -> None:
    command, files = ["python3", "-S", "/beats.py", "{index}"], {"/beats.py": str(GUESTS / "beats.py")}
    with scratch_for(options.lockstep) as scratch:
        episode = scratch.write(member("m", command, files, count=MEMBERS, verdict=True))
        at_once = ["--spread", SPREAD, "--hosts", SPREAD, "--repeat", options.clusters]
        reports = map(json.loads, scratch.lockstep("run", episode, "--json", *at_once).splitlines())
        p99 = [report["pause_us"]["p99"] for report in reports]
        print(f"pause p99 in us: {statistics.median(p99):.0f} in the median cluster, {max(p99):.0f} in the worst")


def hops(options: argparse.Namespace) -> None:
    with scratch_for(options.lockstep) as scratch:
        scratch.env["LOCKSTEP_SERVER"] = os.environ.get("LOCKSTEP_SERVER", "")
        for title, tells in ("one hop", False), ("two hops", True):
            write_ring(scratch, options.warps, paced=False, tells=tells)
            run_spread(scratch, title, "ring.toml", options.clusters)


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--delay-us", type=int)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("crowd")
    command.add_argument("--hosts", type=int, default=60)
    command.add_argument("--clusters", type=int, default=300)
    command.add_argument("--seconds", type=int, default=60)
    command.add_argument("--stop-one", action="store_true")
    command.add_argument("--with-boots", action="store_true", help="also warp while other clusters boot and end")
    command.set_defaults(run=crowd)
    command = commands.add_parser("outside")
    command.add_argument("--warps", type=int, default=40_000)
    command.set_defaults(run=outside)
    command = commands.add_parser("profile")
    command.add_argument("--steps", type=int, default=600)
    command.add_argument("--clusters", type=int, default=1)
    command.add_argument("--spread", type=int, nargs="+", default=[SPREAD, 1])
    command.set_defaults(run=profile)
    commands.add_parser("shared").set_defaults(run=shared)
    command = commands.add_parser("beats")
    command.add_argument("--clusters", type=int, default=60)
    command.set_defaults(run=beats)
    command = commands.add_parser("hops")
    command.add_argument("--warps", type=int, default=8000)
    command.add_argument("--clusters", type=int, default=1)
    command.set_defaults(run=hops)
    options = parser.parse_args()
    with delayed_links(options.lockstep, options.delay_us):
        options.run(options)


if __name__ == "__main__":
    main()
