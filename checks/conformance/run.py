#!/usr/bin/env python3
"""Runs what build.sh has put in a folder, and counts the tests. Usage: run.py FOLDER [FLAG OF lockstep run...]

It fails if a test is missing, or does not pass and is not in `known-failures.txt`. The results are in FOLDER/out.
"""

import json
import subprocess
import sys
from pathlib import Path

WANTED = {"[Conformance]": 311, "NetworkPolicy [LinuxOnly]": 30}
KNOWN = Path(__file__).with_name("known-failures.txt").read_text().splitlines()


def main() -> int:
    command = ["lockstep", "run", "conformance.toml", "--images=images", "--json", "--brief", *sys.argv[2:]]
    printed = subprocess.run(command, cwd=sys.argv[1], stdout=subprocess.PIPE, check=False).stdout
    reports = [report for report in map(json.loads, printed.splitlines()) if report.get("test")]
    failed = [report for report in reports if report["outcome"] != "pass" or report.get("skipped")]
    for report in sorted(failed, key=lambda report: report["test"]):
        print(f"{'known' if report['test'] in KNOWN else 'NEW'}: {report['test']}\n    {report['folder']}")
    is_right = all(report["test"] in KNOWN for report in failed)
    for tag, wanted in WANTED.items():
        ran, wrong = (sum(tag in report["test"] for report in some) for some in (reports, failed))
        is_right &= ran == wanted
        print(f"{tag}: {ran - wrong} of {wanted} passed, and {ran} ran")
    return int(not is_right)


if __name__ == "__main__":
    sys.exit(main())
