#!/usr/bin/env python3
"""Measures the core-seconds that a search, or a blind sweep, takes to find a planted bug."""

import argparse
import json
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import harness

PLANTED = Path(__file__).parent / "planted"


def lockstep(binary: str, *args: object) -> tuple[list[Any], float]:
    """What a command printed, and the core-seconds of all its processes. `getrusage` would leave out guests."""
    with tempfile.TemporaryDirectory() as out:
        command = [binary, *map(str, args), "--json", "--out", out]
        counting = ["perf", "stat", "--event=task-clock", "--field-separator=,", f"--output={out}/perf"]
        ended = subprocess.run(counting + command, capture_output=True, text=True, check=False)
        milliseconds = float(Path(out, "perf").read_text().splitlines()[-1].split(",")[0])
    if ended.returncode > 1:
        raise SystemExit(ended.stderr)
    lines = [json.loads(line) for line in ended.stdout.splitlines()]
    return lines, milliseconds / 1000


def search(file: Path, flags: list[str], options: argparse.Namespace) -> str:
    costs, branches, faults = [], [], []
    for seed in range(options.seeds):
        began = time.monotonic()
        [status], cost = lockstep(
            options.lockstep, "search", file, "--first", "--for", options.time, "--seed", seed, *flags
        )
        for finding in status["findings"]:
            # The rest went into shrinking. Of the shares of time and of runs, the larger counts.
            of_runs = finding["found_after_branches"] / (status["branches"] + status["shrink_runs"])
            cost *= max(of_runs, finding["found_after_seconds"] / (time.monotonic() - began))
            faults.append(finding["faults"])
        costs.append(cost)
        branches.append(min([status["branches"], *(found["found_after_branches"] for found in status["findings"])]))
    return (
        f"found in {len(faults)} of {options.seeds}; median {statistics.median(costs):.2f} core-s "
        f"({min(costs):.1f} to {max(costs):.1f}), {statistics.median(branches):.0f} branches; shrunk to {faults}"
    )


def sweep(file: Path, flags: list[str], options: argparse.Namespace) -> str:
    reports, cost = [], 0.0
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(file.with_suffix(".py"), folder)
        for seed in range(options.seeds):
            copy = Path(folder, file.name)
            copy.write_text(re.sub(r"\[\[sweep]]", f"[[sweep]]\nseed = {seed}", file.read_text()))
            more, spent = lockstep(options.lockstep, "run", copy, "--brief", "--seed", seed, *flags)
            reports += more
            cost += spent
    failed = sum(report["outcome"] == "fail" for report in reports)
    each = f", {cost / failed:.2f} for each" if failed else ""
    return f"{failed} of {len(reports)} branches failed in {cost:.0f} core-s{each}"


def main() -> None:
    parser = harness.flags(__doc__)
    parser.add_argument("programs", nargs="+", choices=[file.stem for file in PLANTED.glob("*.toml")])
    parser.add_argument("--depths", type=int, nargs="+", default=range(1, 7))
    parser.add_argument("--seeds", type=int, default=5, help="searches, or sweeps of 1,000 branches")
    parser.add_argument("--time", default="5m", help="the most for each search")
    parser.add_argument("--blind", action="store_true", help="run sweeps")
    parser.add_argument("--mended", action="store_true", help="run the twins that have no bug")
    options = parser.parse_args()
    for program in options.programs:
        for depth in options.depths:
            flags = [f"--set=depth={depth}", f"--set=mended={str(options.mended).lower()}"]
            result = (sweep if options.blind else search)(PLANTED / f"{program}.toml", flags, options)
            print(f"{program}, depth {depth}: {result}", flush=True)


if __name__ == "__main__":
    main()
