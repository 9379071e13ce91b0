#!/usr/bin/env python3
"""Shows whether a host's idle cores change what guests see: how long a job reads, and how often races show.

Each episode runs in turn on one core, on all, and on all with `cores = 4`.
"""

import os

from harness import flags, member, scratch_for
from races import RACES, build_programs, found


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--runs", type=int, default=40, help="of each race")
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with scratch_for(options.lockstep) as scratch:
        build_programs(scratch)
        scratch.compile("chase.c")

        def measure(case: str, seed: int, allowed: list[int], top: str) -> int:
            os.sched_setaffinity(0, allowed)
            if case in RACES:
                return found(scratch, *RACES[case], seed, beside_busy=True, top=top)
            scratch.run(top + member("m", ["/chase"], {"/chase": "chase"}, count=4, verdict=True))
            return int(scratch.stdout("m0"))

        print("case | one core | all | claimed")
        ways = (cores[:1], ""), (cores, ""), (cores, "cores = 4\n")
        for case in "a job, in us", "Java", "Python, brief":
            seeds = range(options.runs if case in RACES else 5)
            sides = zip(*[[measure(case, seed, *way) for way in ways] for seed in seeds], strict=True)
            cells = [f"{sum(map(bool, side))} runs with a race" if case in RACES else sorted(side) for side in sides]
            print(case, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
