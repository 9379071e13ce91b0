#!/usr/bin/env python3
"""Runs what build.sh has put in a folder, and counts the tests. Usage: run.py FOLDER [FLAG OF lockstep run...]

It fails if a test is missing, or does not pass and is not in `known-failures.txt`. The results are in FOLDER/out.
"""

import json
import subprocess
import sys
from pathlib import Path

WANTED = {"[Conformance]": 311, "NetworkPolicy [LinuxOnly]": 28}
KNOWN = Path(__file__).with_name("known-failures.txt").read_text().splitlines()


def main() -> int:
    command = ["lockstep", "run", "conformance.toml", "--images=images", "--json", *sys.argv[2:]]
    printed = subprocess.run(command, cwd=sys.argv[1], stdout=subprocess.PIPE, check=False).stdout
    reports = {it["test"]["name"]: it for it in map(json.loads, printed.splitlines()) if "test" in it}
    failed = sorted(name for name, report in reports.items() if report["outcome"] != "pass" or report.get("skipped"))
    for name in failed:
        print(f"{'known' if name in KNOWN else 'NEW'}: {name}\n    {reports[name]['folder']}")
    is_right = set(failed) <= set(KNOWN)
    for tag, wanted in WANTED.items():
        ran, wrong = (sum(tag in name for name in names) for names in (reports, failed))
        is_right &= ran == wanted
        print(f"{tag}: {ran - wrong} of {wanted} passed, and {ran} ran")
    return int(not is_right)


if __name__ == "__main__":
    sys.exit(main())
