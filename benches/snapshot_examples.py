"""Forks every example through snapshots at random times, under random faults, on one host and on two.

With free computing each must have a plain fork's digests, and with charged computing it must replay from boot.
Only the tests' build can send a fork through a snapshot, so a test runs each case. Do not build meanwhile.
The examples need what their README lists.
"""

import argparse
import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import REPOSITORY

TEST = "snapshot_examples::examples_have_a_plain_forks_digests_and_replay_from_boot"


def build() -> str:
    command = ["cargo", "test", "--workspace", "--test", "end_to_end", "--no-run", "--message-format", "json"]
    built = map(json.loads, subprocess.check_output(command, cwd=REPOSITORY).splitlines())
    return str(next(it["executable"] for it in built if it.get("executable") and it["target"]["name"] == "end_to_end"))


def passes(tests: str, case: str) -> bool:
    began, env = time.monotonic(), os.environ | {"LOCKSTEP_EXAMPLE": case}
    ran = subprocess.run([tests, "--exact", TEST], env=env, text=True, stdout=subprocess.PIPE, check=False)
    has_passed = "ok. 1 passed" in ran.stdout
    print(f"{case}, after {time.monotonic() - began:.0f} s:", "passed" if has_passed else ran.stdout, flush=True)
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="a pattern of the cases that are wanted, each a seed and a path")
    parser.add_argument("--seed", type=int, default=0, help="the first")
    parser.add_argument("--jobs", type=int, default=1, help="how many cases run at once")
    args = parser.parse_args()
    examples = sorted([*REPOSITORY.glob("examples/*/*.toml"), *REPOSITORY.glob("examples/*/docker-compose.yaml")])
    # An example's second seed has the other list of faults, and the other number of hosts.
    seeded = [(seed, path) for first, path in enumerate(examples, args.seed) for seed in (first, first ^ 5)]
    cases = [f"{seed} {path.relative_to(REPOSITORY)}" for seed, path in seeded]
    cases = [case for case in cases if re.search(args.only, case)]
    with ThreadPoolExecutor(args.jobs) as pool:
        passed = sum(pool.map(partial(passes, build()), cases))
    print(f"{passed} of {len(cases)} passed")
    raise SystemExit(not cases or passed < len(cases))


main()
