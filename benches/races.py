#!/usr/bin/env python3
"""Counts how often the tests' races show, and how often their time-outs beat longer work, in each of several builds.

The builds take turns, with the same seeds. A race's cell has the runs that showed it, and then all their races.
"""

import os
import shutil
import subprocess
from contextlib import suppress
from dataclasses import replace

from harness import REPOSITORY, Scratch, flags, member, scratch_for

PROGRAMS = REPOSITORY / "crates/cli/tests/programs"
# Each has its CPUs, and a command that prints how many races it has had.
RACES = {
    "C threads": (2, "/app/c threads"),
    "C, one CPU": (1, "/app/c threads"),
    "C processes": (2, "/app/c processes"),
    "C count++": (2, "/app/c increments"),
    "Go": (2, "/app/window"),
    "Go, brief": (4, "/app/append"),
    "Java": (2, "java -Xmx128m -cp /app Window"),
    "Python threads": (2, "python3 /app/window.py threads"),
    "Python processes": (2, "python3 /app/window.py processes"),
    "Python, brief": (4, "python3 /app/value.py"),
    "Python, large": (2, "python3 -c heap=b'x'*(64<<20);exec(open('/app/window.py').read()) processes"),
}
# These print nothing, and fail if work beats its time-outs.
TIME_OUTS = {
    "time-out, short task": (1, "/app/paying_afterwards a_short_task_beats_no_time_out"),
    "time-out, short task, two CPUs": (2, "/app/paying_afterwards a_short_task_beats_no_time_out"),
    "time-out, large heap": (1, "/app/paying_afterwards a_large_heap_beats_no_time_out"),
}


def build_programs(scratch: Scratch) -> None:
    app = shutil.copytree(PROGRAMS / "windows", scratch.folder / "app")
    scratch.compile(f"{PROGRAMS}/windows/window.c", "-O1").rename(app / "c")
    shutil.move(scratch.compile(f"{PROGRAMS}/paying_afterwards.c", "-O1"), app)
    for source in "window.go", "append.go":
        shutil.move(scratch.compile(f"{PROGRAMS}/windows/{source}"), app)
    subprocess.run(["javac", app / "Window.java"], check=True)


def found(scratch: Scratch, cpus: int, command: str, seed: int, beside_busy: bool = False, top: str = "") -> int:
    episode = f"{top}seed = {seed}\n" + member("guest", command.split(), {"/app": "app"}, cpus=cpus, verdict=True)
    if beside_busy:
        episode += member("busy", ["sh", "-c", "while :; do i=$((i + 1)); done"], count=2)
    if (cpus, command) in RACES.values():
        scratch.run(episode)
        return int(scratch.stdout("guest"))
    with suppress(subprocess.CalledProcessError):
        scratch.run(episode)
        return 1
    return 0


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--beside", type=os.path.abspath, action="append", default=[], help="another build")
    parser.add_argument("--runs", type=int, default=40)
    parser.add_argument("--only", default="", help="the cases whose names start so")
    args = parser.parse_args()
    builds = [args.lockstep, *args.beside]
    print("case", *builds, sep=" | ")
    with scratch_for(args.lockstep) as scratch:
        build_programs(scratch)
        for name, case in (RACES | TIME_OUTS).items():
            if name.startswith(args.only):
                runs = [[found(replace(scratch, binary=it), *case, seed) for it in builds] for seed in range(args.runs)]
                cells = [f"{sum(map(bool, counts))}, {sum(counts)}" for counts in zip(*runs, strict=True)]
                print(name, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
