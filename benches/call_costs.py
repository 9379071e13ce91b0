#!/usr/bin/env python3
"""How long common calls take by a guest's clock, beside their CPU time on Linux."""

import subprocess

from harness import flags, member, scratch_for

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    scratch.compile("call_costs.c")
    scratch.run(member("guest", ["/call_costs"], {"/call_costs": "call_costs"}, verdict=True))
    linux = subprocess.check_output(["./call_costs"], cwd=scratch.folder, text=True)
    for theirs, ours in zip(linux.splitlines(), scratch.stdout("guest").splitlines(), strict=True):
        name, linux_ns = theirs.rsplit(maxsplit=1)
        print(f"{name}: {linux_ns} ns on Linux, and {int(ours.split()[-1]) / int(linux_ns):.2f} times that in a guest")
