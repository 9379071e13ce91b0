#!/bin/bash
# Expects: "a dead client stops warps for only a few seconds" (docs/how-to/fork.md, "Holds"). The client is suspended while its command prints, until Linux probes
# its shut window seldom. CONTROL=1: it goes on reading. Another client is suspended for as long and does not vanish, so it must lose nothing.
# It runs in a network namespace of its own, so it needs root, and nft and ss.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill -9 $OTHERS; kill $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --new-farm "$(date -I)" --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 100); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
printf '[[member]]\nname = "m"\ncommand = ["sleep", "3000"]\n' > e.toml
id=$(lockstep start e.toml --until 1s) || broken "no cluster"
"$LOCKSTEP_BIN" exec $id m -- sh -c 'while sleep 0.1; do head -c 100000 /dev/zero; done' < /dev/null > said & caller=$! OTHERS=$!
for _ in $(seq 300); do [ -s said ] && break; sleep 0.1; done; [ -s said ] || broken "the command did not start"
other=$(lockstep start e.toml --until 1s) || broken "no cluster"
"$LOCKSTEP_BIN" exec $other m -- sh -c 'echo; until [ -e /go ]; do sleep 0.1; done; head -c 39999999 /dev/zero' < /dev/null > kept & living=$! OTHERS="$OTHERS $!"
for _ in $(seq 300); do [ -s kept ] && break; sleep 0.1; done; [ -s kept ] || broken "the command did not start"
kill -STOP $living; lockstep exec $other m -- touch /go < /dev/null
if [ -z "${CONTROL:-}" ]; then
    kill -STOP $caller
    is_seldom() { [ $(ss -Htnoi | grep -A1 persist | grep -Ec 'backoff:([5-9]|[1-9][0-9])') -ge 2 ]; }
    for _ in $(seq 900); do is_seldom && break; sleep 0.1; done; is_seldom || broken "the window did not shut"
fi
ports=$(ss -Htnp | grep "pid=$caller," | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
nft "table inet cut { chain in { type filter hook input priority 0; tcp sport { $ports } drop; tcp dport { $ports } drop; }; }" || broken "no nft"
kill -9 $caller; SECONDS=0
until lockstep status $id | grep -q 'e: paused'; do
    [ $SECONDS -lt 25 ] || { echo "25 s after its caller vanished, the paused cluster was still held and running"; exit 1; }
    sleep 1
done
echo "the hold ended $SECONDS s after its caller vanished"
lockstep status $other | grep -q 'e: paused' && { echo "a living caller lost its hold"; exit 1; }
kill -CONT $living
wait $living && [ $(wc -c < kept) = 40000000 ] || { echo "a living caller lost output"; exit 1; }
