"""Saves a paused cluster, starts the file on fresh farms, and compares that with plain forks."""

import os
import time
from pathlib import Path

from harness import REPOSITORY, Scratch, flags, scratch_for


def timed(label: str, farm: Scratch, *args: object) -> str:
    began = time.perf_counter()
    printed = farm.lockstep(*args).strip()
    print(f"{label}: {time.perf_counter() - began:.2f} s", flush=True)
    return printed


def branch(label: str, farm: Scratch, source: str, until_s: int) -> None:
    copy = timed(f"a fork of the {label} cluster", farm, "fork", source, "--paused")
    timed("    its next 30 s", farm, "resume", copy, "--until", f"{until_s + 30}s")
    farm.lockstep("rm", copy)


def main() -> None:
    parser = flags(__doc__)
    example = REPOSITORY / "examples/kubernetes/control-planes.toml"
    parser.add_argument("file", nargs="?", type=os.path.abspath, default=example)
    parser.add_argument("--until", type=int, default=120, help="the second at which it is saved")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    with scratch_for(args.lockstep) as first:
        saved = Path(first.folder, "saved")
        with first.farm() as (farm, _):
            source = timed("boot", farm, "start", args.file, "--until", f"{args.until}s", "--fresh")
            for _ in range(args.rounds):
                branch("booted", farm, source, args.until)
            timed("save", farm, "save", source, saved)
        print(f"the file: {saved.stat().st_size / 2**20:.0f} MiB")
        for _ in range(args.rounds):
            with scratch_for(args.lockstep) as scratch, scratch.farm() as (farm, _):
                branch("restored", farm, timed("start on a fresh farm", farm, "start", saved), args.until)


main()
