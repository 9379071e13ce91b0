"""Runs episodes, replays every run, and counts those that were not replayable and those that differed.

It runs the files that it is given, `--examples`, or else the mix: the kernel's C tests, small clusters under random
faults, and loops in C, Go, Java, Node and Python that have to be preempted, on one CPU and on several. A branch counts
as a run, and each replay starts from the boot. The examples need `.ci/install` and `examples/retries/build.sh`.
"""

import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from argparse import Namespace
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import EXAMPLES_IMAGES, REPOSITORY, Scratch, flags, member, scratch_for

TESTS = REPOSITORY / "crates/cli/tests"
TALKER = TESTS / "members/chatter.py"
FAULTS = [
    "restart = 'm{}'",
    "relaunch = 'm{}'",
    "freeze = 'm{}'",
    "thaw = 'm{}'",
    "throttle = {{ member = 'm{}', by = 3 }}",
    "clock = {{ member = 'm{}', ahead = '3s' }}",
    "disk = {{ member = 'm{}', fail = 0.2 }}",
    "partition = [['m{}'], ['judge']]",
    "heal = true",
    "link = {{ from = 'm{}', to = 'judge', latency = '2ms', jitter = '3ms', loss = 0.1, duplicate = 0.1 }}",
    "link = {{ from = 'm{}', to = 'judge', latency = '0s', loss = 0.0 }}",
]
# `cluster.toml` has no end of its own.
EXAMPLES = [path for path in sorted(REPOSITORY.glob("examples/*/*.toml")) if path.stem != "cluster"]
COLUMNS = ["runs", "not replayable", "differed", "did not pass", "seconds"]


@dataclass
class Kind:
    """Episodes that are counted together, and that one command runs once each."""

    name: str
    files: list[Path]
    wanted: int
    counts: Counter[str] = field(default_factory=Counter)
    begun: int = 0

    def each(self, column: str) -> float:
        """What one command is likely to add."""
        return self.counts[column] / max(1, self.counts["commands"])

    def is_wanted(self, seconds_left: float) -> bool:
        return (
            self.begun * max(len(self.files), self.each("runs")) < self.wanted and self.each("seconds") < seconds_left
        )


def small_episodes(scratch: Scratch) -> list[str]:
    files, dice = [], random.Random(1)
    for source in sorted(TESTS.glob("guest/*.c")):
        program = scratch.folder / source.stem
        subprocess.run(["cc", "-O1", "-pthread", "-o", program, source], check=True)
        path = f"/{source.stem}"
        tested = member("tested", [path], {path: str(program)}, verdict=True, working_dir="/work")
        files.append(scratch.write(f"limit = '10m'\n{tested}", source.stem))
    for nth in range(len(files)):
        talker = ["python3", "-u", "/chatter.py", "m0", "m1", "m2", "judge"]
        text = f"limit = '1m'\nwarp = '{dice.choice(['jump', 'jump', 'slack'])}'\n"
        text += member("m", talker, {"/chatter.py": str(TALKER)}, count=3, may_crash=True, cpus=1 + nth % 2)
        text += member("judge", talker, {"/chatter.py": str(TALKER)}, verdict=True)
        table = "[[fault]]"
        for at_ms in sorted(dice.sample(range(1, 4000), 6)):
            if table == "[[fault]]" and dice.random() < 0.15:
                text, table = text + "[[branch]]\nname = 'b'\n", "[[branch.fault]]"
            text += f"{table}\nat = '{at_ms}ms'\n{dice.choice(FAULTS).format(dice.randrange(3))}\n"
        files.append(scratch.write(text, f"cluster{nth}"))
    return files


def computing_episodes(scratch: Scratch) -> dict[str, str]:
    app, racing = scratch.folder / "app", TESTS / "programs/racing"
    shutil.copytree(racing, app)
    subprocess.run(["javac", app / "Race.java"], check=True)
    subprocess.run(["go", "build", "-o", app / "go", app / "race.go"], check=True)
    commands = {"go": ["/app/go"], "node": ["node", "/app/race.js"], "python": ["python3", "/app/race.py"]}
    commands["java"] = ["java", "-Xmx128m", "-cp", "/app", "Race"]
    for path in ("busy_loops", "seen_in_mid_burst", "waiting_loops", "windows/window", "hand_overs"):
        name = Path(path).name
        subprocess.run(["cc", "-O1", "-pthread", "-o", app / name, TESTS / f"programs/{path}.c"], check=True)
        commands[name] = [f"/app/{name}"]
    commands["window"] += ["threads"]
    commands["hand_overs"] += ["20", "30000"]
    subprocess.run(["javac", "-d", app, TESTS / "programs/windows/Window.java"], check=True)
    commands["java-window"] = ["java", "-Xmx128m", "-cp", "/app", "Window"]
    return {
        f"{name}-on-{cpus}": scratch.write(
            "limit = '1m'\n" + member("m", command, {"/app": "app"}, verdict=True, cpus=cpus), f"{name}-on-{cpus}"
        )
        for name, command in commands.items()
        for cpus in (1, 3)
    }


def mix(scratch: Scratch, runs: int, small_runs: int) -> list[Kind]:
    small = [scratch.folder / name for name in small_episodes(scratch)]
    parts = len(small) // 8
    kinds = [Kind("small", small[nth::parts], -(-small_runs // parts)) for nth in range(parts)]
    return kinds + [Kind(name, [scratch.folder / file], runs) for name, file in computing_episodes(scratch).items()]


def reports(scratch: Scratch, *args: object) -> dict[str, Any]:
    """By the name of each one's folder."""
    command = [scratch.binary, *map(str, args), "--json"]
    printed = subprocess.run(command, cwd=scratch.folder, env=scratch.env, stdout=subprocess.PIPE, check=False).stdout
    return {Path(report["folder"]).name: report for report in map(json.loads, printed.splitlines())}


def one_branch(file: Path, nth: int) -> list[str]:
    """A whole sweep would take up too much of the time at once."""
    return ["--branch", f"sweep-{nth % 8}"] if "[[sweep]]" in file.read_text() else []


def run_and_replay(scratch: Scratch, files: list[Path], args: Namespace) -> Counter[str]:
    began, counts = time.monotonic(), Counter(commands=1)
    branch = one_branch(files[0], random.randrange(8))
    runs = reports(scratch, "run", *files, "--jobs", 1, EXAMPLES_IMAGES, *branch, *args.run_with.split())
    if not runs:
        raise SystemExit(f"{files[0]} gave no report")
    for name, run in runs.items():
        counts.update({"runs": 1, "did not pass": run["outcome"] != "pass"})
        if run["outcome"] != "pass":
            print(f"{name} did not pass: {run['reason']}", flush=True)
        if run["not_replayable"]:
            counts["not replayable"] += 1
            print(f"{name} is not replayable: {run['not_replayable']} ({run['reason']})", flush=True)
            shutil.rmtree(scratch.folder / "out" / name)
    runs = {name: run for name, run in runs.items() if not run["not_replayable"]}
    replays = reports(scratch, "replay", "out", *args.replay_with.split()) if runs else {}
    for name, run in runs.items():
        replay = replays.get(name, {"digest": None, "reason": "it gave no report"})
        if has_differed := replay["digest"] != run["digest"] or replay["outcome"] != run["outcome"]:
            counts["differed"] += 1
            print(f"{name} differed: {replay['reason']}", flush=True)
        if kept := has_differed and args.keep or args.save:
            shutil.move(scratch.folder / "out" / name, kept / f"{name}-{run['digest']}")
    counts["seconds"] = round(time.monotonic() - began)
    return counts


def work_through(kinds: list[Kind], args: Namespace) -> None:
    """Gives each kind an equal share of the time, until it has had its runs."""
    lock, end = threading.Lock(), time.monotonic() + 60 * args.minutes

    def take() -> Kind | None:
        with lock:
            wanted = [kind for kind in kinds if kind.is_wanted(end - time.monotonic())]
            # One that has yet to come back may be long.
            kind = min(wanted, key=lambda it: it.begun * (it.each("seconds") if it.counts else 60), default=None)
            if kind:
                kind.begun += 1
            return kind

    def work(_: int) -> None:
        while kind := take():
            with tempfile.TemporaryDirectory() as folder:
                counts = run_and_replay(Scratch(args.lockstep, Path(folder)), kind.files, args)
            with lock:
                kind.counts.update(counts)

    with ThreadPoolExecutor(args.workers) as pool:
        list(pool.map(work, range(args.workers)))


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("files", nargs="*", type=lambda name: Path(name).resolve())
    parser.add_argument("--examples", action="store_true", help="run every example")
    parser.add_argument("--mix", action="store_true", help="run the mix as well as the files or the examples")
    parser.add_argument("--only", nargs="+", default=[""], help="parts of the names in the table")
    parser.add_argument("--runs", type=int, default=100, help="of each file, example and loop")
    parser.add_argument("--small-runs", type=int, default=8600, help="of the rest of the mix, in all")
    parser.add_argument("--minutes", type=float, default=float("inf"), help="begin nothing that would end later")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)), help="commands at once")
    parser.add_argument("--run-with", default="", help="flags for the runs")
    parser.add_argument("--replay-with", default="--pcap", help="flags for the replays")
    parser.add_argument("--keep", type=Path, help="where to move the results of runs that differed")
    parser.add_argument("--save", type=Path, help="where to move the results of the rest, to replay elsewhere")
    args = parser.parse_args()

    kinds = [Kind(path.stem, [path], args.runs) for path in args.files + (EXAMPLES if args.examples else [])]
    with scratch_for(args.lockstep) as scratch:
        kinds += mix(scratch, args.runs, args.small_runs) if args.mix or not kinds else []
        kinds = [kind for kind in kinds if any(part in kind.name for part in args.only)]
        work_through(kinds, args)
    rows = {kind.name: Counter[str]() for kind in kinds} | {"all": Counter[str]()}
    for kind in kinds:
        for name in (kind.name, "all"):
            rows[name].update(kind.counts)
    print(", ".join(COLUMNS))
    for name, counts in rows.items():
        print(name, *(counts[column] for column in COLUMNS))
    raise SystemExit(rows["all"]["differed"] > 0)


if __name__ == "__main__":
    main()
