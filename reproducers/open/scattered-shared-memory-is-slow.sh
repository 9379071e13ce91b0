#!/bin/bash
# Known issue: A process that uses anonymous shared memory in over 12,000 separate places takes a fault at most accesses. That slows the run, and can make the work take ten times as much cluster time or more.
# Needs luck: how much of a fault's cost reaches the member's clock depends on the host.
# CONTROL=1 uses 11,000 places in both tables.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > tables.py <<'END'
import mmap, sys, time
def seconds(places):
    with mmap.mmap(-1, places << 14) as table:
        for round in range(6):
            if round == 1: start = time.monotonic()
            table[:: 1 << 14] = bytes(places)
        return time.monotonic() - start
ratio = seconds(11_000 if sys.argv[1] == "1" else 13_000) / seconds(11_000)
print("slow" if ratio > 5 else "alike", ratio)
END
cat > e.toml <<END
seed = 1
date = "2030-01-01T00:00:00Z"
member = [{ name = 'm', command = ['/usr/bin/python3', '/tables.py', '${CONTROL:-0}'], files = { '/tables.py' = 'tables.py' }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml
cat out/e/m.stdout
grep -q '^alike' out/e/m.stdout && exit 0
grep -q '^slow' out/e/m.stdout && exit 1
exit 2
