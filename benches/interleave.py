#!/usr/bin/env python3
"""Compares builds on a noisy machine. They run an episode on one core in turns of 100 ms, and so meet the same noise.

A run's time is the sum of its turns. Each build's gain is over the first one named, within one core and round.
"""

import argparse
import os
import select
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

TURN_SECONDS = 0.1


def signal_with_agent(pid: int, number: signal.Signals) -> None:
    """Guests need no signal, since they stop by themselves when their window ends."""
    with suppress(FileNotFoundError, ProcessLookupError):
        os.kill(pid, number)
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                os.kill(int(child), number)


def race(core: int, builds: list[str], episode: list[str]) -> list[float]:
    """The seconds that each build took."""
    os.sched_setaffinity(0, {core})
    seconds, left = [0.0] * len(builds), set(range(len(builds)))
    runs: dict[int, tuple[subprocess.Popen[bytes], int]] = {}
    with tempfile.TemporaryDirectory() as folder:
        while left:
            for nth in sorted(left):
                began = time.monotonic()
                if nth not in runs:
                    command = [builds[nth], "run", "--fresh", "--out", f"{folder}/{nth}", *episode]
                    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
                    runs[nth] = process, os.pidfd_open(process.pid)
                process, handle = runs[nth]
                signal_with_agent(process.pid, signal.SIGCONT)
                if select.select([handle], [], [], TURN_SECONDS)[0]:
                    left.remove(nth)
                    os.close(handle)
                else:
                    signal_with_agent(process.pid, signal.SIGSTOP)
                seconds[nth] += time.monotonic() - began
        failed = [builds[nth] for nth, (process, _) in runs.items() if process.wait() != 0]
    if failed:
        sys.exit("the episode did not pass with " + ", ".join(failed))
    return seconds


def race_rounds(core: int, rounds: int, builds: list[str], episode: list[str]) -> list[list[float]]:
    return [race(core, builds, episode) for _ in range(rounds)]


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=os.path.abspath, action="append", required=True, help="a `lockstep`; repeat it")
    parser.add_argument("--core", type=int, action="append", help="may be repeated; default: the last one allowed")
    parser.add_argument("--rounds", type=int, default=3, help="on each core")
    parser.add_argument("episode", nargs=argparse.REMAINDER, help="the arguments of `lockstep run`")
    args = parser.parse_args()
    cores = args.core or [max(os.sched_getaffinity(0))]
    with ProcessPoolExecutor(len(cores)) as pool:
        jobs = [pool.submit(race_rounds, core, args.rounds, args.build, args.episode) for core in cores]
        races = [seconds for job in jobs for seconds in job.result()]
    for nth, build in enumerate(args.build):
        gains = [seconds[0] / seconds[nth] for seconds in races]
        print(f"{build}: {spread([seconds[nth] for seconds in races])} s, a gain of {spread(gains)}")


if __name__ == "__main__":
    main()
