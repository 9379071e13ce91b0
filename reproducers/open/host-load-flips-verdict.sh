#!/bin/sh
# Known issue: When other programs load the host, the same work takes up to twice as long on a member's clock, and can miss its deadline.
# Needs luck: it shows only if the machine was quiet for the first measurement, and its caches are shared with the load.
# Other programs on the host's core are charged to the guest's clock, so the verdict depends on host load.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'rm -rf "$work"' EXIT
cat > work.py <<"T"
import sys, time
t = time.monotonic()
for _ in range(int(sys.argv[1])): pass
t = time.monotonic() - t; print(round(t, 4)); sys.exit(t > float(sys.argv[2]))
T
# member NAME COUNT LOOPS DEADLINE
member() { printf "[[member]]\nname = \"$1\"\ncount = $2\nstart = \"200ms\"\nverdict = true\nfiles = { \"/work.py\" = \"work.py\" }\ncommand = [\"python3\", \"/work.py\", \"$3\", \"$4\"]\n"; }
times_() { python3 -c "print($1 * $2)"; }
core=$(python3 -c 'import os; print(max(os.sched_getaffinity(0)))')
member w 1 10000000 99 > e.toml; taskset -c $core "$LOCKSTEP_BIN" run e.toml -o out; alone=$(cat out/e/w0.stdout)
member w 1 10000000 "$(times_ "$alone" 1.7)" > e.toml
fails() { taskset -c $core "$LOCKSTEP_BIN" --json run e.toml --repeat 30 -o out | grep -vc '"outcome":"pass"'; }
idle=$(fails); hogs=
for i in 1 2 3 4; do taskset -c $core python3 -c '
import signal, time
signal.alarm(100)
while True:
    t = time.thread_time()
    while time.thread_time() - t < 300e-6: pass
    time.sleep(600e-6)' & hogs="$hogs $!"; done
loaded=$(fails); kill $hogs
echo "expected 0 of 30 to fail, idle or loaded; got $idle idle (${alone}s) and $loaded loaded ($(cat out/e-0/w0.stdout)s)"; [ $idle = 0 ] && [ $loaded = 0 ]
