#!/usr/bin/env python3
"""Times hand-offs, signals, threads and processes on one core, on Linux and by a guest's clock."""

import subprocess

from harness import flags, member, scratch_for, use_one_core

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    use_one_core()
    print("Linux:", flush=True)
    subprocess.run([scratch.compile("processes.c")], check=True)
    scratch.run(member("guest", ["/processes"], {"/processes": "processes"}, verdict=True))
    print(f"guest:\n{scratch.stdout('guest')}", end="")
