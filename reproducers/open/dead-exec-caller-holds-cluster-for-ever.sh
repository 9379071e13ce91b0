#!/bin/bash
# Known issue: A dead `exec` caller with unread input holds its cluster for ever.
# Expects: when the caller of `exec` goes away, its command is killed, its hold ends within seconds and a paused cluster is paused
# again (docs/api.md "Closing the socket kills the command"; docs/fork.md "Holds"; promises C6, C7, C8).
# Here the caller gets SIGTERM while the command has not yet read its 2 MB of input. CONTROL=1: the input is 1 kB.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "while sleep 60; do echo tick; done"]\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
head -c $([ -n "${CONTROL:-}" ] && echo 1000 || echo 2000000) /dev/zero > input
"$LOCKSTEP_BIN" exec $id m -- sleep 99999 < input & caller=$!
sleep 2; lockstep status $id | grep -q 'e: running' || broken "the command did not start"
kill -TERM $caller; wait $caller
for _ in $(seq 40); do
    lockstep status $id | grep -q 'e: paused' && { echo "the cluster was paused again after its caller had gone"; exit 0; }
    sleep 1
done
left=$(lockstep exec $id m -- sh -c 'cat /proc/[0-9]*/cmdline | tr "\0" " " | grep -c "sleep 9999[9]"' < /dev/null)
timeout 5 "$LOCKSTEP_BIN" resume $id --until 10m > /dev/null && warps=yes || warps=no
echo "40 s after its caller ended, the paused cluster still ran; command still alive: $left; warps possible: $warps"; exit 1
