#!/usr/bin/env python3
"""How long jobs of 100 us to 10 s take by a guest's clock, over their time on one core of Linux, in four languages.

Each job recurs after a sleep of 1 ms. One that is marked as lone comes after a calm spell, and ends in a write.
"""

import resource
import statistics
import subprocess
import sys
from contextlib import ExitStack

from harness import GUESTS, Scratch, flags, member, scratch_for, use_one_core

MS = 1_000_000
# Each job's length in nanoseconds, its repeats, and the sleeps before it.
JOBS = [(MS // 10, 201, 1), (MS // 10, 5, 300), (3 * MS // 10, 201, 1), (MS, 101, 1), (MS, 5, 300), (3 * MS, 51, 1)]
JOBS += [(10 * MS, 21, 1), (100 * MS, 5, 1), (1000 * MS, 1, 1), (10_000 * MS, 1, 1)]
COMMANDS = {"C": ["./job-c"], "Go": ["./job-go"], "Java": ["java", "Job"], "Python": ["/usr/bin/python3", "job.py"]}
HOG = """import time
while True:
    time.sleep(0.0001)
    end = time.monotonic() + 0.0001
    while time.monotonic() < end: pass"""


def on_linux_ns(scratch: Scratch, command: list[str]) -> float:
    """A long job may have waited for the core, so it counts for no more than its CPU time."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    # A pipe's reader would take the core in the middle of a job.
    with (scratch.folder / "printed").open("w") as printed:
        subprocess.run(command, cwd=scratch.folder / "app", stdout=printed, check=True)
    median_ns = int((scratch.folder / "printed").read_text())
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return min(median_ns, (sum(after[:2]) - sum(before[:2])) * 1e9 / int(command[-2]))


def in_guest_ns(scratch: Scratch, command: list[str], has_hog: bool) -> int:
    with ExitStack() as stack:
        if has_hog:
            stack.callback(stack.enter_context(subprocess.Popen([sys.executable, "-c", HOG])).kill)
        scratch.run(member("guest", command, {"/app": "app"}, working_dir="/app", verdict=True))
    return int(scratch.stdout("guest"))


parser = flags(__doc__)
parser.add_argument("languages", nargs="*", default=list(COMMANDS), help="of C, Go, Java and Python")
parser.add_argument("--hog", action="store_true", help="another program takes the guest's core every 100 us")
parser.add_argument("--longest", type=float, default=10, help="leave out jobs of more seconds than this")
options = parser.parse_args()
with scratch_for(options.lockstep) as scratch:
    app = scratch.folder / "app"
    app.mkdir()
    for suffix in "c", "go":
        scratch.compile(f"job.{suffix}").rename(app / f"job-{suffix}")
    subprocess.run(["javac", "-d", app, GUESTS / "Job.java"], check=True)
    (app / "job.py").write_text((GUESTS / "job.py").read_text())
    use_one_core()
    for language in options.languages:
        round_ns = on_linux_ns(scratch, [*COMMANDS[language], "20000", "101", "1"]) / 20_000
        for length_ns, repeats, naps in JOBS:
            if length_ns <= options.longest * 1e9:
                command = [*COMMANDS[language], *map(str, (int(length_ns / round_ns), repeats, naps))]
                # A core's speed changes from one moment to the next, so the two take turns.
                tries = range(5 if length_ns < 5000 * MS else 1)
                pairs = [(on_linux_ns(scratch, command), in_guest_ns(scratch, command, options.hog)) for _ in tries]
                linux_ns = statistics.median(linux_ns for linux_ns, _ in pairs)
                ratio = statistics.median(guest_ns / linux_ns for linux_ns, guest_ns in pairs)
                lone = ", lone" if naps > 1 else ""
                print(f"{language}, {linux_ns / MS:.3f} ms{lone}: {ratio:.2f}", flush=True)
