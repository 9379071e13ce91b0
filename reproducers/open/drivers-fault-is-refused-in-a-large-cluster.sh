#!/bin/bash
# Known issue: In a cluster of over 1,024 members, a driver that shuts a table down has its next fault refused ("too many are waiting"), so a correct system FAILs.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has 400 members in place of 1,100.
dir=$(mktemp -d) || exit 2
trap 'rm -rf "$dir"' EXIT
cd "$dir" || exit 2
export HOME=$dir XDG_CACHE_HOME=$dir/cache XDG_STATE_HOME=$dir/state TMPDIR=$dir
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
count=1100; [ "$CONTROL" = 1 ] && count=400
cat > e.toml <<END
guest_faults = true
computing = "free"
seed = 1

[[member]]
name = "node"
count = $count
command = ["sleep", "500"]

[[member]]
name = "driver"
command = ["sh", "-ec", """
sleep 5
echo 'shutdown = "node"' > /run/lockstep/fault
echo 'reboot = "node"' > /run/lockstep/fault
sleep 1
"""]
verdict = true
END
timeout 250 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
if [ $code = 0 ]; then echo "the episode of $count members passed"; exit 0; fi
if [ $code = 1 ] && grep -q 'too many are waiting' out/e/report.json; then
    echo "FAIL with $count members: $(grep -m1 -o 'driver: its fault.*' log)"; exit 1
fi
tail -n 5 log; echo "could not run: exit code $code"; exit 2
