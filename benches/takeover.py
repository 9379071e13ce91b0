#!/usr/bin/env python3
"""Fills a farm with verdicts, and times how long the farm takes to answer again when its leader is killed.

The verdicts are real ones: each base run fails before its fork, which gives its 10,000 branches their verdict. The last
batch is still running at each takeover, with 990,000 verdicts.
"""

import contextlib
import json
import secrets
import socket
import subprocess
import sys
import time
import urllib.request
from dataclasses import replace

from harness import flags, member, scratch_for

BRANCHES = 10_000
REPEATS = 99


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def get(address: str, path: str, token: str) -> str:
    """The body of the answer, or nothing if there is no good one yet."""
    request = urllib.request.Request(f"http://{address}{path}", headers={"Authorization": f"Bearer {token}"})
    with contextlib.suppress(OSError):
        return str(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode())
    return ""


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--verdicts", type=int, default=10_000_000)
    parser.add_argument("--takeovers", type=int, default=5)
    options = parser.parse_args()
    token, addresses = secrets.token_hex(16), [free_address(), free_address()]
    with scratch_for(options.lockstep) as scratch, contextlib.ExitStack() as processes:
        servers = ",".join(f"http://{address}" for address in addresses)
        farm = replace(scratch, env=scratch.env | {"LOCKSTEP_SERVER": servers, "LOCKSTEP_TOKEN": token})

        def start(*command: str) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(command, cwd=farm.folder, env=farm.env, stderr=subprocess.DEVNULL)
            processes.enter_context(process)
            processes.callback(process.kill)
            return process

        def controller(address: str) -> subprocess.Popen[bytes]:
            process = start(farm.binary, "controller", "--listen", address, "--objects", "objects")
            while not get(address, "/readyz", token):
                time.sleep(0.1)
            return process

        controllers = {address: controller(address) for address in addresses}
        start(farm.binary, "agent", "--data", "agent", "--cores", "2")
        branches = "".join(f"[[branch]]\nname = 'b{index}'\n" for index in range(BRANCHES))
        failing = farm.write("fork_at = '1m'\n" + member("m", ["false"], verdict=True) + branches, "failing")
        endless = farm.write("warp = 'off'\nlimit = '1d'\n" + member("m", ["sleep", "1d"], verdict=True), "endless")

        began, batches = time.monotonic(), -(-options.verdicts // (BRANCHES * REPEATS))
        for index in range(batches):
            files = [failing, endless] if index == batches - 1 else [failing]
            batch = farm.lockstep("run", *files, "--repeat", REPEATS, "--detach").strip()
            while json.loads(farm.lockstep("batches", batch, "--json"))["failed"] < BRANCHES * REPEATS:
                time.sleep(1)
            print(f"{index + 1} of {batches} batches after {time.monotonic() - began:.0f} s", file=sys.stderr)
        filling, seconds = time.monotonic() - began, []

        for _ in range(options.takeovers):
            leader, other = sorted(addresses, key=lambda address: get(address, "/readyz", token) != "leading\n")
            controllers[leader].kill()
            killed = time.monotonic()
            while not (answer := get(other, f"/v1/batches/{batch}", token)):
                time.sleep(0.02)
            seconds.append(round(time.monotonic() - killed, 2))
            assert json.loads(answer)["failed"] == BRANCHES * REPEATS, answer
            controllers[leader] = controller(leader)
        last = get(other, f"/v1/batches/{batch}/verdicts?from={BRANCHES * REPEATS - 1}", token)
        assert json.loads(last)["report"]["outcome"] == "fail", last
        processes.close()
        snapshot_bytes = max(path.stat().st_size for path in (farm.folder / "objects/state").glob("snapshot-*"))
        figures = {
            "verdicts": batches * BRANCHES * REPEATS,
            "filling_seconds": round(filling),
            "takeover_seconds": seconds,
        }
        print(json.dumps(figures | {"snapshot_kb": snapshot_bytes >> 10}))


if __name__ == "__main__":
    main()
