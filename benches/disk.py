#!/usr/bin/env python3
"""Gives the CPU time of file operations on Linux, and as a guest is charged for them."""

import subprocess

from harness import flags, member, scratch_for

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    print("Linux:", flush=True)
    subprocess.run([scratch.compile("files.c")], cwd=scratch.folder, check=True)
    scratch.run(member("guest", ["/files"], {"/files": "files"}, verdict=True))
    print(f"guest:\n{scratch.stdout('guest')}", end="")
