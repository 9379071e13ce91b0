#!/bin/bash
# Known issue: If a member's command ends while `exec` waits for a child that has a session of its own, the child is killed, and its output is dropped with no word.
# Expects: children that hold the output "get 2 s of cluster time to finish" (docs/commands.md). CONTROL=1 leaves out setsid.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 600); do [ -s farm/env ] && break; sleep 0.1; done
. ./farm/env || exit 2
lockstep() { timeout 30 "$LOCKSTEP_BIN" "$@" < /dev/null; }
echo "member = [{ name = 'm', command = ['sh', '-c', 'until [ -e /stop ]; do sleep 0.01; done'] }, { name = 'o', command = ['sleep', '1d'] }]" > e.toml
id=$(lockstep start e.toml --until 1s) || exit 2
out=$(lockstep exec "$id" m -- sh -c "$([ "${CONTROL:-}" = 1 ] || echo setsid) sh -c 'touch /stop; sleep 0.5; echo result' &") || exit 2
[ "$out" = result ] || { echo "WRONG: exit 0, and the output is '$out'"; exit 1; }
