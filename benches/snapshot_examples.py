"""Forks every example through snapshots at drawn times, under drawn faults, on one host and on two.

With free computing each must have a plain fork's digests, and with charged computing it must replay from boot.
Only the tests' build can send a fork through a snapshot, so a test runs each case. All take about an hour.
"""

import argparse
import os
import subprocess

from harness import REPOSITORY

TEST = ["cargo", "test", "--workspace", "--test", "end_to_end", "snapshot_examples::"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="a part of the paths that are wanted")
    parser.add_argument("--seed", type=int, default=0, help="the first")
    args = parser.parse_args()
    examples = sorted(path.relative_to(REPOSITORY) for path in REPOSITORY.glob("examples/*/*.toml"))
    cases = [f"{seed} {path}" for seed, path in enumerate(sorted(examples * 2), args.seed) if args.only in str(path)]
    failed = [
        case for case in cases if subprocess.call(TEST, cwd=REPOSITORY, env=os.environ | {"LOCKSTEP_EXAMPLE": case})
    ]
    print(f"{len(cases) - len(failed)} of {len(cases)} passed", *failed, sep="\n")
    raise SystemExit(bool(failed) or not cases)


main()
