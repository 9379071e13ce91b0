#!/bin/bash
# Known issue: If a cluster is paused, or reaches its `--until`, within 2 s after a command of `exec` has exited and left a child, `exec` hangs until the next `resume`.
# Expects: Children "get 2 s to finish" (docs/commands.md). 82a61bc returns at once.
# CONTROL=1 redirects the child's output.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" LOCKSTEP_BIN
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 600); do [ -s farm/env ] && break; sleep 0.1; done
. ./farm/env || exit 2
lockstep() { timeout 30 "$LOCKSTEP_BIN" "$@" < /dev/null; }
echo "member = [{ name = 'm', command = ['sleep', '1d'] }]" > e.toml
id=$(lockstep start e.toml --until 1s) || exit 2
# The child speaks once the command has exited, or the command ends the output. Then the cluster is paused.
timeout 15 "$LOCKSTEP_BIN" exec "$id" m -- sh -c "(while [ -e /proc/\$\$ ]; do sleep 0.01; done; echo gone; sleep 1d) $([ "${CONTROL:-}" = 1 ] && echo '> /dev/null 2>&1') &" < /dev/null |
    { read -r _; lockstep pause "$id"; cat; }
case ${PIPESTATUS[0]} in 0) echo RIGHT;; 124) echo "WRONG: exec still waited 15 s after its command's exit"; exit 1;; *) exit 2;; esac
