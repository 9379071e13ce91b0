#!/bin/bash
# Known issue: A child's `ru_maxrss` is zero, and a process's own misses memory that it has freed, so a check of a memory budget can pass that fails on Linux.
# Expects: a child that has held 200 MB has a peak of over 100 MB. CONTROL=1 has the child ask for its own.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
cat > peak.py <<'END'
import os, resource, sys
if not os.fork():
    held = b"a" * 200_000_000
    os._exit(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss > 100_000)
_, status, usage = os.wait4(-1, 0)
print("seen" if (status if sys.argv[1] == "1" else usage.ru_maxrss > 100_000) else "missed")
END
[ "$(python3 peak.py "${CONTROL:-0}")" = seen ] || exit 2
echo "member = [{ name = 'm', verdict = true, command = ['python3', '/peak.py', '${CONTROL:-0}'], files = { '/peak.py' = 'peak.py' } }]" > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml > /dev/null || exit 2
[ "$(cat out/e/m.stdout)" = seen ] && echo RIGHT || { echo "WRONG: the child's peak reads under 100 MB"; exit 1; }
