"""Runs episodes several times with free computing, one seed and one date, and names those whose digests differ.

With no files, it boots the cluster of `control-planes.toml` and runs every example. Every second run of each comes
later, beside a busy loop for each core. The examples need `.ci/install` and the examples' own `build.sh`.
"""

import os
import shutil
import subprocess
import tempfile
from argparse import Namespace
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

from harness import BOOT_ONLY, EXAMPLES_IMAGES, Scratch, flags, scratch_for
from replay import EXAMPLES, one_branch, reports, small_episodes

DATE = "2027-01-05T12:00:00Z"


def boot(scratch: Scratch) -> Path:
    """In a folder of its own, since the test gets a copy of that."""
    (scratch.folder / "boot").mkdir()
    return scratch.folder / scratch.write(BOOT_ONLY, "boot/boot")


@contextmanager
def crowd() -> Iterator[None]:
    loop = ["sh", "-c", f"while kill -0 {os.getpid()}; do :; done"]
    loops = [subprocess.Popen(["taskset", "-c", str(core), *loop]) for core in os.sched_getaffinity(0)]
    try:
        yield
    finally:
        for process in loops:
            process.kill()
            process.wait()


def run(file: Path, args: Namespace) -> dict[str, str]:
    """The digest of each of its branches."""
    with tempfile.TemporaryDirectory() as folder:
        settings = ["--computing", "free", "--seed", args.seed, "--date", DATE, "--jobs", 1, EXAMPLES_IMAGES]
        runs = reports(Scratch(args.lockstep, Path(folder)), "run", file, *settings, *one_branch(file, args.seed))
        for name, report in runs.items():
            print(name, report["digest"], report["outcome"], report["reason"] or "", flush=True)
            if args.keep and not (kept := args.keep / f"{name}-{report['digest']}").exists():
                shutil.move(Path(folder, "out", name), kept)
    return {name: report["digest"] for name, report in runs.items()} or {file.stem: ""}


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("files", nargs="*", type=lambda name: Path(name).resolve())
    parser.add_argument("--small", action="store_true", help="run the C tests and small clusters of replay.py instead")
    parser.add_argument("--only", nargs="+", default=[""], help="parts of the files' names, such as boot")
    parser.add_argument("--boots", type=int, default=20)
    parser.add_argument("--runs", type=int, default=3, help="of each other episode")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)), help="commands at once")
    parser.add_argument("--keep", type=Path, help="where to move the results of one run with each digest")
    args = parser.parse_args()

    digests = defaultdict[str, list[str]](list)
    with scratch_for(args.lockstep) as scratch, ThreadPoolExecutor(args.workers) as pool:
        if args.small:
            counts = {scratch.folder / name: args.runs for name in small_episodes(scratch)}
        else:
            counts = {} if args.files else {boot(scratch): args.boots}
            counts |= dict.fromkeys(args.files or EXAMPLES, args.runs)
        counts = {file: count for file, count in counts.items() if any(part in file.stem for part in args.only)}
        for first in (0, 1):
            files = [file for file, count in counts.items() for _ in range(first, count, 2)]
            with crowd() if first else nullcontext():
                for branches in pool.map(lambda file: run(file, args), files):
                    for name, digest in branches.items():
                        digests[name].append(digest)
    wrong = {name: found for name, found in digests.items() if len(set(found)) > 1 or not all(found)}
    for name, found in wrong.items():
        print(f"{name}: {len(set(found) - {''})} digests in {len(found)} runs, of which {found.count('')} gave none")
    print(f"{len(digests) - len(wrong)} of {len(digests)} episodes had one digest")
    raise SystemExit(bool(wrong) or not digests)


main()
