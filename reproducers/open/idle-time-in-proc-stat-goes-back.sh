#!/bin/bash
# Known issue: While all of a member's CPUs are busy, the idle time in `/proc/stat` and `/proc/uptime` can go back by a tick for each CPU.
# Needs luck: the readings must fall on both sides of a tick.
# CONTROL=1 has no load. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > a.sh <<'END'
[ "$1" = 1 ] || for i in 1 2 3; do timeout 1 sh -c 'while :; do :; done' & done
for i in $(seq 30); do head -1 /proc/stat; sleep 0.013; done
END
echo "member = [{ name = 'm', cpus = 2, command = ['sh', '/a', '$CONTROL'], files = { '/a' = 'a.sh' }, verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml > log 2>&1 || exit 2
awk '$5 < idle { print "idle went from " idle " to " $5; bad = 1 } { idle = $5 } END { exit bad }' out/e/m.stdout
