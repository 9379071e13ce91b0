#!/usr/bin/env python3
"""Runs the Linux Test Project's system call programs as `nobody`, on plain Linux and in a guest.

It takes a source tree in which they have been built, and must be run as root, to become `nobody`.
Only ordinary functional tests run: no exploits, races or stress tests, and none that try to change the machine.
"""

import argparse
import json
import re
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from conformance import SYSTEM_PATH, run_with_deadline
from harness import REPOSITORY, flags, member

LEFT_OUT_NAMES = re.compile(
    r"stress|^dirty|^epoll0|^sendto02|^recvmsg03|^getcwd04|^fork(_procs|1[34])|^clock_settime|^settimeofday|adjtime|^stime"
    r"|^leapsec|^set(host|domain)name|^reboot|^swapo|_module|^acct|^syslog|^sysctl|^vhangup|^io(perm|pl)|^bpf|^perf_"
)
LEFT_OUT_SOURCES = re.compile(
    r"CVE|[Rr]eproducer|exploit|[Ss]tress|[Oo]ops|panic|crash|tst_fuzzy_sync|taint_check|save_restore|needs_root|require_root"
)
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
ISOLATE = ["unshare", "--net", "--uts", "--ipc", "--pid", "--mount-proc", "--kill-child"]
TARGET_SHARE = 545 / 560


@dataclass
class Case:
    name: str
    command: str
    folder: Path

    def script(self, folder: Path, scratch: Path) -> list[str]:
        """The programs keep helpers and data beside themselves."""
        environment = ["env", "-i", "--default-signal", f"PATH={folder}:{SYSTEM_PATH}", f"TMPDIR={scratch}"]
        return [*AS_NOBODY, *environment, "sh", "-c", f'cd {folder}; {self.command}; echo "exit status $?"']


def cases_in(tree: Path) -> list[Case]:
    sources = {source.stem: source for source in tree.glob("testcases/kernel/syscalls/**/*.c")}
    exploits = set((tree / "runtest/cve").read_text().split())
    cases = []
    for name, command, program in re.findall(r"^(\w+)\s+((\S+).*)", (tree / "runtest/syscalls").read_text(), re.M):
        source = sources.get(program) or sources.get(program.removesuffix("_64"))
        if not source or program in exploits or LEFT_OUT_NAMES.search(name):
            continue
        if not LEFT_OUT_SOURCES.search(source.read_text(errors="replace")):
            cases.append(Case(name, command, source.parent))
    return cases


def run_on_linux(case: Case, scratch: Path) -> str:
    scratch.chmod(0o1777)
    init = ["sh", "-c", 'ip link set lo up && "$@"; exit', "init"]
    return run_with_deadline("KILL", [*ISOLATE, *init, *case.script(case.folder, scratch)], scratch)


def run_in_guest(lockstep: str, case: Case, scratch: Path) -> str:
    script = case.script(Path("/ltp"), Path("/tmp"))
    guest = member("guest", script, {"/ltp": str(case.folder)}, verdict=True, disk="6GiB", memory="4GiB")
    (scratch / "case.toml").write_text(f'limit = "10m"\n{guest}')
    summary = run_with_deadline("INT", [lockstep, "run", "case.toml", "--out", "out"], scratch)
    return "".join(path.read_text(errors="replace") for path in sorted(scratch.glob("out/*/guest.std*"))) + summary


def passing(cases: list[Case], side: str, options: argparse.Namespace) -> set[str]:
    """Runs cases on one side, and keeps the log of each."""
    logs = options.out / side
    logs.mkdir(parents=True, exist_ok=True)

    def passes(case: Case) -> bool:
        with tempfile.TemporaryDirectory() as folder:
            scratch = Path(folder)
            printed = run_on_linux(case, scratch) if side == "linux" else run_in_guest(options.lockstep, case, scratch)
        (logs / f"{case.name}.log").write_text(printed)
        return "exit status 0\n" in printed

    with ThreadPoolExecutor(options.jobs) as pool:
        return {case.name for case, passed in zip(cases, pool.map(passes, cases), strict=True) if passed}


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("tree", type=lambda path: Path(path).resolve(), help="which `nobody` must be able to read")
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the matching cases in the guest")
    parser.add_argument("--jobs", type=int, default=4)
    reused = "for logs, and Linux's verdicts, which are reused"
    parser.add_argument("--out", type=Path, default=REPOSITORY / "target/ltp", help=reused)
    options = parser.parse_args()
    cases, known = cases_in(options.tree), options.out / "linux.json"
    if not known.exists():
        on_linux = passing(cases, "linux", options)
        known.write_text(json.dumps(sorted(on_linux)))
    on_linux = set(json.loads(known.read_text()))
    wanted = [case for case in cases if case.name in on_linux and re.search(options.only, case.name)]
    in_guest = passing(wanted, "guest", options)
    for case in wanted:
        if case.name not in in_guest:
            print(f"miss: {options.out / 'guest' / case.name}.log")
    print(f"{len(in_guest)} of the {len(wanted)} programs that pass on Linux pass in a guest ({len(cases)} were tried)")
    return 0 if wanted and len(in_guest) >= TARGET_SHARE * len(wanted) else 1


if __name__ == "__main__":
    sys.exit(main())
