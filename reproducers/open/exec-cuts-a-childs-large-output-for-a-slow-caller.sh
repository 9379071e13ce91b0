#!/bin/bash
# Known issue: What a child such as `sort` writes over 2 s after its command has exited under `exec`, or past 4 MiB if only a slow caller held it up, is dropped with no word.
# Expects: the caller's pace does not change the output.
# CONTROL=1 reads at full speed.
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
set -o pipefail
got=$(lockstep exec "$id" m -- bash -c 'exec > >(tac); yes aaaaaaaaa | head -c 20000000' |
    { [ "${CONTROL:-}" = 1 ] && wc -c || python3 -c 'import sys, time; print(sum(time.sleep(0.03) or len(it) for it in iter(lambda: sys.stdin.buffer.read(65536), b"")))'; })
code=$?
[ "$got" = 20000000 ] || [ $code = 3 ] && { echo RIGHT; exit 0; }
[ $code = 0 ] || exit 2
echo "WRONG: $got of 20000000 bytes came, and exec exited with 0"; exit 1
