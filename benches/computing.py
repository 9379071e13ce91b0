"""Runs programs that only compute, alone and beside a process that wakes every 2 ms, and replays them.

Each figure is the least of its runs: the host's CPU seconds in a run and in its replay, and the cluster's seconds.
"""

import json
import os
import subprocess
from dataclasses import replace

from harness import Scratch, flags, member, scratch_for

JAVA = """class Computing { public static void main(String[] words) {
    var dice = new java.util.Random(1); var map = new java.util.TreeMap<Integer, Integer>();
    if (words[0].equals("sort")) java.util.Arrays.sort(dice.ints(20_000_000).toArray());
    else for (int nth = 0; nth < 1_000_000; nth++) map.put(dice.nextInt(), nth); } }"""
JSON = "const m = new Map(); for (let i = 0; i < 2e6; i++) m.set(i % 5e4, JSON.parse(JSON.stringify({ i, j: [i] })))"
PROGRAMS = {
    "C, registers only": ["/app/computing", "registers"],
    "C qsort": ["/app/computing", "sort"],
    "C, random stores in 256 MB": ["/app/computing", "scatter"],
    "CPython loop": ["python3", "-c", "x = 0\nfor i in range(20_000_000): x = (x * 31 + i) % 1000003"],
    "CPython JSON": ["python3", "-c", "import json\nfor i in range(500_000): json.loads(json.dumps({'i': [i]}))"],
    "Node JSON": ["node", "-e", JSON],
    "Java sort": ["java", "-Xmx512m", "-cp", "/app", "Computing", "sort"],
    "Java TreeMap": ["java", "-Xmx512m", "-cp", "/app", "Computing", "map"],
}


def cpu_seconds(scratch: Scratch, folder: str) -> float:
    record = json.loads((scratch.folder / folder / "episode/record.json").read_text())["record"]
    return float(record["real_time"]["guests_ns"]) / 1e9


def measure(scratch: Scratch, command: list[str], is_woken: bool) -> tuple[float, float, float]:
    command = ["sh", "-c", '/app/computing wake & exec "$@"', "sh", *command] if is_woken else command
    report = scratch.run(member("m", command, {"/app": "app"}, verdict=True, memory="2GiB"))
    if not report["not_replayable"]:
        scratch.lockstep("replay", "out/episode")
    replay = float("inf") if report["not_replayable"] else cpu_seconds(scratch, "replays")
    return cpu_seconds(scratch, "out"), replay, report["cluster_seconds"]


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--against", nargs="*", type=os.path.abspath, default=[], help="other builds, run in turn")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="part of the programs' names")
    args = parser.parse_args()

    with scratch_for(args.lockstep) as scratch:
        app = scratch.folder / "app"
        app.mkdir()
        scratch.compile("computing.c").rename(app / "computing")
        (app / "Computing.java").write_text(JAVA)
        subprocess.run(["javac", app / "Computing.java"], check=True)
        builds = [replace(scratch, binary=binary) for binary in [args.lockstep, *args.against]]
        for name in filter(lambda name: args.only in name, PROGRAMS):
            for is_woken in (False, True):
                runs = [[measure(build, PROGRAMS[name], is_woken) for build in builds] for _ in range(args.runs)]
                least = [map(min, zip(*own, strict=True)) for own in zip(*runs, strict=True)]
                figures = ["run {:.2f}, replay {:.2f}, cluster {:.2f}".format(*own) for own in least]
                print(f"{name:<28}{'woken' if is_woken else 'alone'}  {' | '.join(figures)}", flush=True)


main()
