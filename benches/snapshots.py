"""Starts a cluster on fresh farms, from its stored base run and its saved file, and compares that with plain forks."""

import os
import shutil
import subprocess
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


def from_stored_trunk(scratch: Scratch, file: str, until_s: int, warps: str) -> None:
    """Of the farm that booted it, only the object store is left."""
    shutil.rmtree(scratch.folder / "farm/host0")
    with scratch.farm() as (farm, _):
        cluster = timed("start from the stored trunk, to 1 ms past it", farm, "start", file, f"--until={until_s}.001s")
        if not farm.lockstep("warps", cluster).startswith(warps[:10_000]):
            raise SystemExit("it has booted again")
        farm.lockstep("rm", cluster)


def main() -> None:
    parser = flags(__doc__)
    example = REPOSITORY / "examples/kubernetes/control-planes.toml"
    parser.add_argument("file", nargs="?", type=os.path.abspath, default=example)
    parser.add_argument("--until", type=int, default=90, help="the second at which it is saved: where its boot ends")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    with scratch_for(args.lockstep) as first:
        saved = Path(first.folder, "saved")
        with first.farm() as (farm, _):
            source = timed("boot", farm, "start", args.file, "--until", f"{args.until}s")
            subprocess.run(["flock", farm.folder / "farm/host0/work/lock-of-saves", "true"], check=True)
            warps = farm.lockstep("warps", source)
            for _ in range(args.rounds):
                branch("booted", farm, source, args.until)
            timed("save", farm, "save", source, saved)
            farm.lockstep("rm", source)
        print(f"the file: {saved.stat().st_size / 2**20:.0f} MiB")
        for _ in range(args.rounds):
            from_stored_trunk(first, args.file, args.until, warps)
            with scratch_for(args.lockstep) as scratch, scratch.farm() as (farm, _):
                branch("restored", farm, timed("start on a fresh farm", farm, "start", saved), args.until)


main()
