#!/usr/bin/env python3
"""Times small round trips and a bulk transfer on one core, over Linux's loopback and between two members.

The members' figures are by their own clocks, so each round trip includes two base latencies.
"""

import subprocess
import sys

from harness import GUESTS, flags, member, scratch_for, use_one_core

SCRIPT = GUESTS / "exchange.py"
# A network of its own, so that the server's port is free and nobody else can reach it.
ON_LINUX = [
    "unshare",
    "--map-root-user",
    "--net",
    "sh",
    "-ec",
    'ip link set lo up; "$@" & sleep 1; "$@" 127.0.0.1',
    "sh",
]

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    use_one_core()
    print("Linux:", flush=True)
    subprocess.run([*ON_LINUX, sys.executable, SCRIPT], check=True)
    command, files = ["python3", "/exchange.py"], {"/exchange.py": str(SCRIPT)}
    scratch.run(
        member("server", command, files) + member("client", [*command, "server"], files, start="1s", verdict=True)
    )
    print(f"guests:\n{scratch.stdout('client')}", end="")
