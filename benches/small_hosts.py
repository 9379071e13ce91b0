#!/usr/bin/env python3
"""Runs a command on a farm whose agents pose as separate small machines, and prints how each fared as JSON.

Each agent has cores of its own, and is told that its memory is what its processes and memory files leave. Nothing
enforces that, so a `least_free_mib` under zero means that a real machine would have run out. It needs a build
with `--features lockstep-agent/test-hooks`.
"""

import json
import os
import secrets
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import descendants, flags, memory_kib, scratch_for


def used_bytes(agent: int) -> int:
    """Page tables, anonymous memory, and the memory files that are open."""
    kib, files = 0, {}
    for pid in [agent, *descendants(agent)]:
        kib += memory_kib(pid, "Pss_Anon")
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if "memfd:" in os.readlink(descriptor):
                    status = descriptor.stat()
                    files[status.st_ino] = status.st_blocks * 512
    return kib * 1024 + sum(files.values())


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("--hosts", type=int, default=2, help="they share out the cores that this may run on")
    parser.add_argument("--gib", type=float, default=15.6, help="each one's memory, of which its system takes 0.5")
    parser.add_argument("--port", type=int, default=7480)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    cores, total = sorted(os.sched_getaffinity(0)), int(options.gib * 2**30)
    least_free = [total] * options.hosts
    with scratch_for(options.lockstep) as scratch, ExitStack() as stack:
        address = f"127.0.0.1:{options.port}"
        scratch.env |= {"LOCKSTEP_SERVER": f"http://{address}", "LOCKSTEP_TOKEN": secrets.token_hex(16)}

        def start(*command: str, **env: str) -> subprocess.Popen[bytes]:
            node = stack.enter_context(subprocess.Popen(command, cwd=scratch.folder, env=scratch.env | env))
            stack.callback(node.terminate)
            return node

        def tell(host: int, used: int) -> None:
            free = total - 2**29 - used
            least_free[host] = min(least_free[host], free)
            (scratch.folder / f"{host}.next").write_text(f"{total} {max(free, 0)}")
            (scratch.folder / f"{host}.next").rename(scratch.folder / f"{host}.memory")

        def watch(host: int, agent: subprocess.Popen[bytes]) -> None:
            while agent.poll() is None:
                with suppress(OSError):  # A process has just ended.
                    tell(host, used_bytes(agent.pid))
                time.sleep(0.2)

        start(options.lockstep, "controller", "--listen", address, "--data", "controller")
        for host in range(options.hosts):
            tell(host, 0)
            own = ",".join(map(str, cores[host :: options.hosts]))
            command = ["taskset", "-c", own, options.lockstep, "agent", "--name", f"h{host}", "--data", f"h{host}"]
            agent = start(*command, LOCKSTEP_MEMORY_FILE=str(scratch.folder / f"{host}.memory"))
            threading.Thread(target=watch, args=(host, agent), daemon=True).start()
        time.sleep(2)
        code = subprocess.run(options.command, env=scratch.env, check=False).returncode
    print(json.dumps({"least_free_mib": [free >> 20 for free in least_free]}))
    return code


if __name__ == "__main__":
    sys.exit(main())
