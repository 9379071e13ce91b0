"""Runs episodes, replays every run, and counts those that were not replayable and those that differed.

With no files, it runs a mix of small episodes: the kernel's C tests, small clusters under drawn faults, and loops
in C, Go, Java, Node and Python that have to be preempted. Files are run beside that mix if `--mix` is given.
"""

import json
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

from harness import REPOSITORY, Scratch, flags, member, scratch_for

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
]


def mixed_episodes(scratch: Scratch) -> list[str]:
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
        text += member("m", talker, {"/chatter.py": str(TALKER)}, count=3, may_crash=True)
        text += member("judge", talker, {"/chatter.py": str(TALKER)}, verdict=True)
        table = "[[fault]]"
        for at_ms in sorted(dice.sample(range(1, 4000), 6)):
            if table == "[[fault]]" and dice.random() < 0.15:
                text, table = text + "[[branch]]\nname = 'b'\n", "[[branch.fault]]"
            text += f"{table}\nat = '{at_ms}ms'\n{dice.choice(FAULTS).format(dice.randrange(3))}\n"
        files.append(scratch.write(text, f"cluster{nth}"))
    return files


def computing_episodes(scratch: Scratch) -> list[str]:
    app, racing = scratch.folder / "app", TESTS / "programs/racing"
    shutil.copytree(racing, app)
    subprocess.run(["javac", app / "Race.java"], check=True)
    subprocess.run(["go", "build", "-o", app / "go", app / "race.go"], check=True)
    commands = {"go": ["/app/go"], "node": ["node", "/app/race.js"], "python": ["python3", "/app/race.py"]}
    commands["java"] = ["java", "-Xmx128m", "-cp", "/app", "Race"]
    for name in ("busy_loops", "seen_in_mid_burst", "waiting_loops"):
        subprocess.run(["cc", "-O1", "-pthread", "-o", app / name, TESTS / f"programs/{name}.c"], check=True)
        commands[name] = [f"/app/{name}"]
    members = {name: member("m", command, {"/app": "app"}, verdict=True) for name, command in commands.items()}
    return [scratch.write(f"limit = '1m'\n{text}", f"computing-{name}") for name, text in members.items()]


def reports(scratch: Scratch, *args: object) -> dict[str, Any]:
    """By the name of each one's folder."""
    command = [scratch.binary, *map(str, args), "--json"]
    printed = subprocess.run(command, cwd=scratch.folder, env=scratch.env, stdout=subprocess.PIPE, check=False).stdout
    return {Path(report["folder"]).name: report for report in map(json.loads, printed.splitlines())}


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("files", nargs="*", type=os.path.abspath)
    parser.add_argument("--mix", action="store_true", help="run the mix as well as the files")
    parser.add_argument("--only", default="", help="part of the names of the mix's episodes")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--repeat", type=int, default=10, help="runs of each episode in a round")
    parser.add_argument("--replay-with", default="--pcap", help="flags for the replays")
    parser.add_argument("--keep", type=Path, help="where to move the results of runs that differed")
    parser.add_argument("--save", type=os.path.abspath, help="a new folder for the last round, to replay elsewhere")
    args = parser.parse_args()

    counts: Counter[str] = Counter()
    with scratch_for(args.lockstep) as scratch:
        mix = mixed_episodes(scratch) + computing_episodes(scratch) if args.mix or not args.files else []
        files = args.files + [name for name in mix if args.only in name]
        for nth in range(args.rounds):
            began = time.monotonic()
            runs = reports(scratch, "run", *files, "--repeat", args.repeat)
            for name, run in runs.items():
                counts[run["outcome"]] += 1
                if run["not_replayable"]:
                    counts["not replayable"] += 1
                    print(f"{name} is not replayable: {run['not_replayable']} ({run['reason']})")
                    shutil.rmtree(scratch.folder / "out" / name)
            ran = time.monotonic()
            replays = reports(scratch, "replay", "out", *args.replay_with.split())
            for name, run in runs.items():
                replay = replays.get(name, {"digest": None, "reason": "it gave no report"})
                if not run["not_replayable"] and replay["digest"] != run["digest"]:
                    counts["differed"] += 1
                    print(f"{name} differed: {replay['reason']}")
                    if args.keep:
                        shutil.move(scratch.folder / "out" / name, args.keep / f"{name}-{run['digest']}")
            print(f"{len(runs)} runs took {ran - began:.1f} s, and their replays {time.monotonic() - ran:.1f} s")
            if args.save and nth == args.rounds - 1:
                shutil.copytree(scratch.folder / "out", args.save)
            for folder in ("out", "replays"):
                shutil.rmtree(scratch.folder / folder)
    print(dict(counts))
    raise SystemExit(counts["differed"] > 0)


main()
