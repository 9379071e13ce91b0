#!/usr/bin/env python3
"""Times one command that runs many tiny episode files on a temporary farm, and one that runs a single file.

The files are named on the command line, as earlier releases need. Their names are short, so that 100,000 fit.
"""

import json
import shutil
import statistics
import time

from harness import Scratch, flags, member, scratch_for

STARTS = 40


def seconds_for(scratch: Scratch, files: range) -> float:
    shutil.rmtree(scratch.folder / "out", ignore_errors=True)
    began = time.monotonic()
    reports = scratch.lockstep("run", "--json", *files).splitlines()
    seconds = time.monotonic() - began
    assert [json.loads(report)["outcome"] for report in reports] == ["pass"] * len(files)
    assert all((scratch.folder / f"out/e{nth}/m.stdout").read_text() == f"{nth}\n" for nth in files)
    return seconds


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--each", type=int, default=100_000, help="the most files in one command")
    options = parser.parse_args()
    with scratch_for(options.lockstep) as scratch:
        for nth in range(options.files):
            text = f'name = "e{nth}"\n' + member("m", ["echo", str(nth)], verdict=True)
            (scratch.folder / str(nth)).write_text(text)
        start = statistics.median(seconds_for(scratch, range(1)) for _ in range(STARTS))
        files = range(options.files)
        rate = len(files) / sum(seconds_for(scratch, files[first:][: options.each]) for first in files[:: options.each])
        print(f"one file: {1e3 * start:.1f} ms; {options.files} files: {rate:.0f} a second", flush=True)


if __name__ == "__main__":
    main()
