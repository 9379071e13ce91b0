#!/usr/bin/env python3
"""Times many episode files that share a prefix, as one command, and prints the figures as JSON.

Each is a copy of FILE with one of its branches, and with a file of its own in each member that starts at `fork_at`.
Other flags go to `lockstep run`. The exit code is 1 unless every episode passed.
"""

import copy
import json
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

from harness import episode_text, flags


def write_copy(episode: dict[str, Any], home: Path, folder: Path, number: int) -> Path:
    episode, own = copy.deepcopy(episode), folder / f"{number}.txt"
    own.write_text(f"{number}\n")
    episode.update(name=f"copy{number}", branch=[episode["branch"][number % len(episode["branch"])]])
    for member in episode["member"]:
        files = member.get("files", {}).items()
        member["files"] = {path: source if source.startswith("{") else str(home / source) for path, source in files}
        if member.get("start") == episode["fork_at"]:
            member["files"]["/own.txt"] = str(own)
    path = folder / f"copy{number}.toml"
    path.write_text(episode_text(episode))
    return path


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--copies", type=int, default=50)
    parser.add_argument("--fork-at", help="fork there instead, and start the late members there")
    parser.add_argument("--lasting", type=int, default=0, help="keep the late members on for this many seconds")
    options, run_flags = parser.parse_known_args()
    episode = tomllib.loads(options.file.read_text())
    fork_at = options.fork_at or episode["fork_at"]
    for member in episode["member"]:
        if member.get("start") == episode["fork_at"]:
            linger = ["sh", "-c", f'"$@" & sleep {options.lasting}; wait $!', "sh"] if options.lasting else []
            member.update(start=fork_at, command=linger + member["command"])
    episode["fork_at"] = fork_at
    with tempfile.TemporaryDirectory() as scratch:
        home = options.file.resolve().parent
        files = [str(write_copy(episode, home, Path(scratch), number)) for number in range(options.copies)]
        command = [options.lockstep, "run", *files, "--json", "--brief", "--out", f"{scratch}/out", *run_flags]
        began = time.monotonic()
        printed = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        seconds = time.monotonic() - began
    reports = [json.loads(line) for line in printed.splitlines()]
    passed = [report for report in reports if report["outcome"] == "pass"]
    figures = {
        "passed": len(passed),
        "seconds": round(seconds, 1),
        "episodes_an_hour": round(len(passed) * 3600 / seconds),
        "lost_attempts": sum(report["attempts"] - 1 for report in reports),
        "failures": [report["reason"] for report in reports if report["outcome"] != "pass"][:5],
    }
    for key in ("wall_seconds", "shared_seconds", "cluster_seconds"):
        values = [report.get(key, 0) for report in reports] or [0]
        figures[key] = {"median": round(statistics.median(values), 1), "max": round(max(values), 1)}
    print(json.dumps(figures))
    return int(len(passed) != options.copies)


if __name__ == "__main__":
    sys.exit(main())
