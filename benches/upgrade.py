#!/usr/bin/env python3
"""Fills a farm of an earlier release, kills it in mid-batch, and checks that this build opens all of it.

It does so with the embedded store and with etcd, and then reads a folder of results that the earlier release wrote.
"""

import json
import os
import secrets
import socket
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from harness import REPOSITORY, Scratch, flags, scratch_for

QUEUED = 60
PASSES, FAILS = (REPOSITORY / f"examples/leases/{name}.toml" for name in ["leases", "unfenced"])


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextmanager
def running(scratch: Scratch, *commands: list[str]) -> Iterator[None]:
    """They end with SIGKILL."""
    with ExitStack() as stack, (scratch.folder / "log").open("a") as log:
        for command in commands:
            process = subprocess.Popen(command, cwd=scratch.folder, env=scratch.env, stdout=log, stderr=log)
            stack.callback(stack.enter_context(process).kill)
        yield


@contextmanager
def serving(farm: Scratch, *controller_flags: str) -> Iterator[None]:
    with running(farm, [farm.binary, "controller", *controller_flags], [farm.binary, "agent", "--data=agent"]):
        url = farm.env["LOCKSTEP_SERVER"] + "/readyz"
        subprocess.check_output(["curl", "-fs", "--noproxy", "*", "--retry", "6", "--retry-connrefused", url])
        yield


def call(farm: Scratch, *args: object, code: int = 0) -> str:
    command = [farm.binary, *map(str, args)]
    done = subprocess.run(command, cwd=farm.folder, env=farm.env, capture_output=True, text=True, check=False)
    assert done.returncode == code, done
    return done.stdout


def holds(later: Any, earlier: Any) -> bool:
    """Whether JSON is the same but for added fields."""
    if isinstance(earlier, dict):
        return all(holds(later.get(key), value) for key, value in earlier.items())
    if isinstance(earlier, list):
        return len(later) == len(earlier) and all(map(holds, later, earlier))
    return bool(later == earlier)


def content(path: Path) -> Any:
    if path.suffix == ".toml":
        return tomllib.loads(path.read_text())
    if path.name == "record.json":  # It lists the folder's files, and a later release may add some.
        record = json.loads(path.read_text())
        return record | {"files": dict.fromkeys(record.get("files", []), True)}
    return json.loads(path.read_text()) if path.suffix == ".json" else path.read_bytes()


def compare(earlier: Path, later: Path) -> int:
    """Gives the number of files. Pages are left out, since the command that collects draws them."""
    files = [path for path in earlier.rglob("*") if path.is_file() and path.suffix != ".html"]
    assert files, earlier
    changed = [path for path in files if not holds(content(later / path.relative_to(earlier)), content(path))]
    assert not changed, changed
    return len(files)


def fill(farm: Scratch) -> list[Any]:
    """Gives the first verdicts of a batch that it leaves running."""
    call(farm, "run", PASSES, FAILS, "--batch=ended", "--keep-warps", "--out=results/ended", code=1)
    call(farm, "search", FAILS, "--first", "--batch=found", "--out=results/found", code=1)
    call(farm, "run", PASSES, "--repeat", QUEUED, "--batch=queued", "--detach", "--jobs=1")
    call(farm, "search", FAILS, "--for=30s", "--batch=searching", "--detach", "--jobs=1")
    command = [farm.binary, "collect", "queued", "--json"]
    with subprocess.Popen(command, cwd=farm.folder, env=farm.env, stdout=subprocess.PIPE) as collect:
        first = [json.loads(line) for _, line in zip(range(5), collect.stdout or [], strict=False)]
        collect.kill()
    return first


def check_farm(farm: Scratch, first: list[Any]) -> int:
    (farm.folder / "results").rename(farm.folder / "earlier")
    for batch in ["ended", "found", "searching"]:
        call(farm, "collect", batch, f"--out=results/{batch}", code=1)
    reports = [json.loads(line) for line in call(farm, "collect", "queued", "--json").splitlines()]
    by_folder = {report["folder"]: report for report in reports}
    assert len(by_folder) == len(reports) == QUEUED
    assert all(holds(by_folder[report["folder"]], report) for report in first)
    return compare(farm.folder / "earlier", farm.folder / "results")


def check_results(farm: Scratch) -> None:
    (failure,) = farm.folder.glob("earlier/found/*.failure-1")
    for command in ["logs", "explain", "timeline"]:
        assert call(farm, command, failure)
    assert "lost update" in call(farm, "failures", "earlier/ended")
    call(farm, "check", failure / "branch.toml")
    call(farm, "retry", failure, FAILS, code=1)


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("earlier", type=os.path.abspath, help="the `lockstep` of 4f9a60a0")
    options, etcd = parser.parse_args(), f"http://{free_address()}"
    urls = [f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}", "--listen-peer-urls=http://127.0.0.1:0"]
    for store in [["--data=controller"], [f"--etcd={etcd}", "--objects=objects"]]:
        with scratch_for(options.lockstep) as scratch, running(scratch, ["etcd", *urls]):
            address = free_address()
            env = scratch.env | {"LOCKSTEP_SERVER": f"http://{address}", "LOCKSTEP_TOKEN": secrets.token_hex(16)}
            earlier, later = (replace(scratch, binary=it, env=env) for it in [options.earlier, options.lockstep])
            with serving(earlier, "--listen", address, *store):
                first = fill(earlier)
            with serving(later, "--listen", address, *store):
                files = check_farm(later, first)
                check_results(later)
            print(f"{store[0]}: {files} files are as they were, and {QUEUED} queued episodes have one verdict each")


if __name__ == "__main__":
    main()
