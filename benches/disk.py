#!/usr/bin/env python3
"""Gives the CPU time of file operations on Linux, in a guest, and in a guest that can lose unflushed writes."""

import subprocess

from harness import flags, member, scratch_for

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    print("Linux:", flush=True)
    subprocess.run([scratch.compile("files.c")], cwd=scratch.folder, check=True)
    for tracked in ("false", "true"):
        scratch.run(f"guest_faults = {tracked}\n" + member("guest", ["/files"], {"/files": "files"}, verdict=True))
        print(f"guest, tracking unflushed writes = {tracked}:\n{scratch.stdout('guest')}", end="")
