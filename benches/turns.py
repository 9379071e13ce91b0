#!/usr/bin/env python3
"""How late timers and packets are when eight members wake at once, alone and beside two that never stop computing."""

from harness import flags, member, scratch_for

NAMES = [f"pulse{index}" for index in range(8)]
RING = "".join(
    member(name, ["/pulse", peer], {"/pulse": "pulse"}, verdict=True)
    for name, peer in zip(NAMES, NAMES[1:] + NAMES[:1], strict=True)
)
HOGS = member("hog", ["sh", "-c", "while :; do :; done"], count=2)

with scratch_for(flags(__doc__).parse_args().lockstep) as scratch:
    scratch.compile("pulse.c")
    for case, episode in ("alone", RING), ("beside", RING + HOGS):
        scratch.run(episode)
        rows = [line.split() for name in NAMES for line in scratch.stdout(name).splitlines()]
        for what in sorted({row[0] for row in rows}):
            median_us, p99_us = (max(float(row[column]) for row in rows if row[0] == what) for column in (1, 2))
            print(f"{case}, {what}: the worst member has a median of {median_us:.0f} us and a p99 of {p99_us:.0f} us")
