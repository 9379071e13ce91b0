#!/usr/bin/env python3
"""Runs CPython's and Go's own tests on plain Linux and in a guest, and compares them case by case.

A suite is a CPython test module, such as test_signal, or a Go package, such as go:os/exec.
It needs Debian's libpython3.11-testsuite, and `go` on the PATH for Go's suites.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from harness import GUESTS, REPOSITORY, flags, member

PYTHON_MODULES = (
    "time select poll epoll selectors socket signal threading subprocess os posix fcntl mmap asyncio "
    "multiprocessing_fork multiprocessing_forkserver multiprocessing_spawn multiprocessing_main_handling"
)
GO_PACKAGES = "time net os os/signal os/exec"
SUITES = [f"test_{name}" for name in PYTHON_MODULES.split()] + [f"go:{name}" for name in GO_PACKAGES.split()]
BATCH_CASES = 20
BATCH_WALL_SECONDS = 150
TARGET_SHARE = 0.98
# Both kinds of suite report a case in the words of `go test -v`.
VERDICT = re.compile(r"^--- (PASS|FAIL|SKIP): (\S+)", re.MULTILINE)
# The tests set the clock and dial outside addresses where they can, so Linux gives them neither.
ISOLATE = ["unshare", "--map-root-user", "--net", "--uts", "--ipc", "--pid", "--mount-proc", "--kill-child"]
SYSTEM_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"

Verdicts = dict[str, str]


@dataclass
class Suite:
    """A suite whose files are all in `folder`, where `script` runs the cases that are its arguments."""

    name: str
    folder: Path
    script: str
    cases: list[str]


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def python_suite(name: str, folder: Path) -> Suite:
    shutil.copy(GUESTS / "cpython_cases.py", folder)
    script = f'exec /usr/bin/python3 cpython_cases.py {name} "$@"'
    listing = output_of(*ISOLATE, "/usr/bin/python3", folder / "cpython_cases.py", name)
    return Suite(name, folder, script, re.findall(r"^case (\S+)$", listing, re.MULTILINE))


def go_suite(name: str, folder: Path) -> Suite:
    package = name.removeprefix("go:")
    root = Path(output_of("go", "env", "GOROOT").strip())
    for part in (f"src/{package}", "src/testdata", "lib/time"):
        shutil.copytree(root / part, folder / part, dirs_exist_ok=True)
    program = folder / "package.test"
    output_of("env", "CGO_ENABLED=0", "go", "test", "-c", "-trimpath", "-o", program, package)
    script = (
        f'export GOROOT="$PWD"; cd src/{package}; IFS="|"; '
        'exec "$GOROOT/package.test" -test.v -test.timeout 100s -test.run "^($*)\\$"'
    )
    listing = ["env", "-C", str(folder / "src" / package), f"GOROOT={folder}", str(program), "-test.list", "^Test"]
    return Suite(name, folder, script, output_of(*ISOLATE, *listing).split())


def run_on_linux(suite: Suite, cases: list[str], scratch: Path) -> str:
    shutil.copytree(suite.folder, scratch / "suite")
    # The outer shell stays as the namespace's init, so that the tests get ordinary signal rules.
    init = ["sh", "-c", 'ip link set lo up && "$@"; exit', "init"]
    environment = ["env", "-i", "--default-signal", f"PATH={SYSTEM_PATH}", "HOME=/root"]
    command = [*ISOLATE, *init, *environment, "sh", "-c", suite.script, "suite", *cases]
    return run_with_deadline("KILL", command, scratch / "suite")


def run_in_guest(lockstep: str, suite: Suite, cases: list[str], scratch: Path) -> str:
    command = ["sh", "-c", f"cd /suite; {suite.script}", "suite", *cases]
    guest = member("guest", command, {"/suite": str(suite.folder)}, verdict=True)
    (scratch / "batch.toml").write_text(f'limit = "10m"\n{guest}')
    summary = run_with_deadline("INT", [lockstep, "run", "batch.toml", "--out", "out"], scratch)
    printed = [path.read_text(errors="replace") for path in sorted(scratch.glob("out/*/guest.std*"))]
    return "\n".join([*printed, *(f"lockstep: {line}" for line in summary.splitlines())])


def run_with_deadline(signal: str, command: list[str], folder: Path) -> str:
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        limited = ["timeout", "-k", "5", "-s", signal, str(BATCH_WALL_SECONDS), *command]
        subprocess.run(limited, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=False)
        log.seek(0)
        return log.read()


def judge(
    suite: Suite, cases: list[str], run: Callable[[Suite, list[str], Path], str], logs: Path, jobs: int
) -> Verdicts:
    """Runs cases in batches. Those that a crash or a hang left with no verdict then run alone."""
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)

    def run_batch(batch: list[str]) -> Verdicts:
        with tempfile.TemporaryDirectory() as scratch:
            printed = run(suite, batch, Path(scratch))
        found = {case: verdict for verdict, case in VERDICT.findall(printed) if case in batch}
        for case in batch:
            if found.get(case) != "PASS":
                (logs / f"{case}.log").write_text(printed)
        return found

    verdicts: Verdicts = {}
    with ThreadPoolExecutor(jobs) as pool:
        for size in (BATCH_CASES, 1):
            left = [case for case in cases if case not in verdicts]
            for found in pool.map(run_batch, [left[at : at + size] for at in range(0, len(left), size)]):
                verdicts.update(found)
    return {case: verdicts.get(case, "LOST") for case in cases}


def compare(name: str, options: argparse.Namespace) -> tuple[int, int]:
    """Prints a suite's result. Returns how many cases pass in a guest, of how many that pass on Linux."""
    home = options.out.resolve() / re.sub(r"\W", "_", name)
    (home / "suite").mkdir(parents=True, exist_ok=True)
    suite = (go_suite if name.startswith("go:") else python_suite)(name, home / "suite")
    known = home / "linux.json"
    if not known.exists():
        known.write_text(json.dumps(judge(suite, suite.cases, run_on_linux, home / "linux", options.jobs)))
    on_linux: Verdicts = json.loads(known.read_text())
    wanted = [case for case, verdict in on_linux.items() if verdict == "PASS" and re.search(options.only, case)]
    in_guest = judge(suite, wanted, partial(run_in_guest, options.lockstep), home / "guest", options.jobs)
    misses = {case: verdict for case, verdict in in_guest.items() if verdict != "PASS"}
    print(f"{name}: {len(wanted) - len(misses)} of {len(wanted)} ({len(suite.cases)} in the suite)", flush=True)
    for case, verdict in misses.items():
        print(f"  {verdict} {home / 'guest' / case}.log", flush=True)
    return len(wanted) - len(misses), len(wanted)


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("suites", nargs="*", default=SUITES, help="default: all")
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the matching cases in the guest")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1))
    parser.add_argument(
        "--out",
        type=Path,
        default=REPOSITORY / "target/conformance",
        help="for logs, and Linux's verdicts, which are reused",
    )
    options = parser.parse_args()
    results = [compare(name, options) for name in options.suites]
    passed, wanted = (sum(column) for column in zip(*results, strict=True))
    print(f"total: {passed} of the {wanted} cases that pass on Linux pass in a guest ({passed / max(wanted, 1):.2%})")
    return 0 if wanted and passed >= TARGET_SHARE * wanted else 1


if __name__ == "__main__":
    sys.exit(main())
