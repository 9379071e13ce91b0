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
            columns = [[int(row[column]) / 1000 for row in rows if row[0] == what] for column in range(1, 5)]
            least, median, p99, most = min(columns[0]), *map(max, columns[1:])
            print(f"{case}, {what}: {least:.1f} to {most:.1f} us; at worst, median {median:.1f} and p99 {p99:.1f}")
