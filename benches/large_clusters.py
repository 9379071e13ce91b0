#!/usr/bin/env python3
"""Steps one large cluster, and prints the real seconds that each cluster second takes in each phase.

`serf` is the example: it joins, rests, and loses a third of its members. `chatter` has members that hold their own
clocks, timers and packets to the promises, and is then checked against the warp log. `idle` members only sleep.
These claim all the cores that this script may use. An episode file is stepped to the times of `--steps`.
"""

import bisect
import json
import os
import re
import time
from typing import Any

from harness import REPOSITORY, Scratch, descendants, flags, member, memory_kib, scratch_for

BASE_LATENCY_NS = 250_000
DATE, DATE_NS = "2027-01-05T12:00:00Z", 1_799_150_400 * 10**9
STEPS = {
    "serf": "0s 10s 50s calm:60s 61s lost:71s 91s 121s",
    "chatter": "0s 1s 5s 9s",
    "idle": "0s 1s 60s",
}


def episode(scratch: Scratch, kind: str, members: int, cores: int) -> str:
    if kind == "serf":
        example = REPOSITORY / "examples/serf"
        text = (example / "serf.toml").read_text().split("[[branch]]")[0].replace('"app"', f'"{example}/app"')
        text = re.sub(
            "agents = .*", f"agents = {members - 4}", re.sub("cores = .*\nfork_at.*", f"cores = {cores}", text)
        )
        return text + "[[fault]]\nat = '61s'\nkill = 'c'\n[[fault]]\nat = '181s'\nrestart = 'c'\n"
    top = f"date = '{DATE}'\nlatency = '2ms'\ncores = {cores}\n"
    if kind == "idle":
        return top + member("m", ["sleep", "100"], count=members, verdict=True)
    scratch.compile(str(REPOSITORY / "crates/cli/tests/programs/chatter.c"))
    command, files = f"/chatter {members} 10000 100000 2000 3 20000".split(), {"/chatter": "chatter"}
    close = member("close", command, files, count=3, zone="close", verdict=True)
    return (
        top + "zones.close.close = '250us'\n" + close + member("far", command, files, count=members - 3, verdict=True)
    )


def timed(farm: Scratch, *args: object) -> str:
    began = time.monotonic()
    printed = farm.lockstep(*args)
    print(f"{args[0]}: {time.monotonic() - began:.1f} s", flush=True)
    return printed.strip()


def status(farm: Scratch, cluster: str) -> Any:
    return json.loads(farm.lockstep("status", cluster, "--json"))


def step(farm: Scratch, pid: int, cluster: str, name: str) -> None:
    before, began = status(farm, cluster), time.monotonic()
    farm.lockstep("resume", cluster, "--until", name.split(":")[-1])
    took, after, pids = time.monotonic() - began, status(farm, cluster), [pid, *descendants(pid)]
    seconds, gib = (after["clock_ns"] - before["clock_ns"]) / 1e9, sum(map(memory_kib, pids)) / 2**20
    rate, warps = took / seconds, (after["warps"] - before["warps"]) / seconds
    print(f"to {name}: {took:.1f} s, rate {rate:.3f}, {warps:.0f} warps a second, {gib:.1f} GiB, {len(pids)} processes")


def step_copy(farm: Scratch, pid: int, copy: str, clock_ns: int) -> None:
    assert status(farm, copy)["clock_ns"] == clock_ns
    step(farm, pid, copy, f"{clock_ns + 500_000_000}ns")
    farm.lockstep("rm", copy)


def warps_of(farm: Scratch, cluster: str) -> list[Any]:
    return [json.loads(line) for line in farm.lockstep("warps", cluster).splitlines()]


def check_offsets(farm: Scratch, cluster: str) -> None:
    offsets = {it["offset_ns"] for it in status(farm, cluster)["members"].values()}
    assert offsets == {sum(it["to_ns"] - it["from_ns"] for it in warps_of(farm, cluster))}
    print("every member has the sum of the warp log as its offset")


def check_packets(farm: Scratch, cluster: str) -> None:
    """Every packet came, and no warp passed one in flight."""
    warps = warps_of(farm, cluster)
    ends = [warp["to_ns"] for warp in warps]
    lines = [line.split("| ")[1].split() for line in farm.lockstep("logs", cluster).splitlines()]
    arrivals = [int(words[3]) - DATE_NS for words in lines if words[0] == "got"]
    assert len(arrivals) == sum(int(words[1]) for words in lines if words[0] == "sent")
    for arrival in arrivals:
        nth = bisect.bisect_right(ends, arrival - BASE_LATENCY_NS)
        assert nth == len(warps) or warps[nth]["from_ns"] >= arrival, (warps[nth], arrival)
    print(f"{len(arrivals)} packets came on time, and none of {len(warps)} warps passed one")


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("episode", help="serf, chatter, idle, or a file that has no branches")
    parser.add_argument("--members", type=int, default=500)
    parser.add_argument("--cores", type=int, default=min(32, len(os.sched_getaffinity(0))))
    parser.add_argument("--steps", help="cluster times, such as '0s 60s lost:90s'")
    parser.add_argument("--copies", action="store_true", help="then fork it, save it, and start from the saved file")
    parser.add_argument("--finish", action="store_true", help="then run it to its verdict")
    parser.add_argument("--replay", action="store_true", help="first `run` it whole, and replay that")
    options = parser.parse_args()
    first, *steps = (options.steps or STEPS.get(options.episode, "0s 60s")).split()
    with scratch_for(options.lockstep) as scratch, scratch.farm() as (farm, pid):
        file = os.path.abspath(options.episode)
        if options.episode in STEPS:
            file = farm.write(episode(farm, options.episode, options.members, options.cores))
        if options.replay:
            report = json.loads(timed(farm, "run", "--fresh", file, "--out", "out", "--json"))
            assert json.loads(timed(farm, "replay", "out", "--json"))["digest"] == report["digest"]
            print("the replay has the same digest")
        cluster = timed(farm, "start", "--fresh", file, "--until", first)
        for name in steps:
            step(farm, pid, cluster, name)
        clock_ns = status(farm, cluster)["clock_ns"]
        if options.copies:
            step_copy(farm, pid, timed(farm, "fork", cluster, "--paused"), clock_ns)
            timed(farm, "save", cluster, "saved")
            assert status(farm, cluster)["clock_ns"] == clock_ns
        check_offsets(farm, cluster)
        if options.finish:
            farm.lockstep("resume", cluster)
            report = json.loads(timed(farm, "wait", cluster, "--json"))
            print({key: report[key] for key in ("outcome", "cluster_seconds", "pause_us", "not_replayable")})
            if options.episode == "chatter":
                check_packets(farm, cluster)
        if options.copies:
            farm.lockstep("rm", cluster)
            step_copy(farm, pid, timed(farm, "start", "saved"), clock_ns)


if __name__ == "__main__":
    main()
