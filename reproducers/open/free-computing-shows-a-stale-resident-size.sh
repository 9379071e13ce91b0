#!/bin/bash
# Known issue: With free computing, a process's resident size in `/proc` stays as it was last read until its mappings change in size, so it can pass a budget that it fails on Linux.
# CONTROL=1 charges computing.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'chmod -R u+w "$work"; rm -rf "$work"' EXIT
cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work/tmp
unset LOCKSTEP_SERVER
mkdir tmp src && cd src || exit 2
cat > a.py <<'E'
import mmap, time
def mib(): return int(open('/proc/self/statm').read().split()[1]) >> 8
heap = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE); before = mib()
for at in range(0, 200 << 20, 4096): heap[at] = 1
time.sleep(2); after = mib(); print(before, after, "MiB")
assert after - before > 150
E
top="computing = 'free'"; [ "${CONTROL:-}" = 1 ] && top=
printf '%s\n' "$top" "member = [{ name = 'm', command = ['python3', '/a.py'], files = { '/a.py' = 'a.py' }, verdict = true }]" > e.toml
"$L" run e.toml > log 2>&1; code=$?; grep MiB out/e/m.stdout || exit 2; exit $code
