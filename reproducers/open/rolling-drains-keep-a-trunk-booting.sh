#!/bin/bash
# Known issue: A drain throws away a trunk that has no `fork_at`, even once it has reached its branches. So drains that follow it from host to host keep its episode from ever ending.
# Expects: a drain loses no work. Two branches fork at 3 s, which takes as long in real time, and the host that has their trunk is drained four times.
# CONTROL=1 has no branches, so the episode moves.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
work=$(mktemp -d); cd "$work" || exit 2
"$LOCKSTEP_BIN" up --hosts 2 --data farm > log 2>&1 & farm=$!
trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
lockstep() { timeout 60 "$LOCKSTEP_BIN" "$@"; }
until grep -q 'is up' log; do kill -0 $farm || exit 2; sleep 0.1; done
. farm/env
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "3.1"]\nverdict = true\n' > e.toml
[ -n "${CONTROL:-}" ] || printf '[[branch]]\nname = "%s"\nfault = [{ at = "3s", heal = true }]\n' a b >> e.toml
lockstep run e.toml --batch e --detach > /dev/null || exit 2
for _ in 1 2 3 4; do
    sleep 2
    host=$(lockstep hosts | awk 'NR > 1 && $4 > 0 { print $1; exit }')
    [ -n "$host" ] || { lockstep collect e && exit 0; exit 2; }
    lockstep drain "$host" --wait > /dev/null && lockstep drain "$host" --undo > /dev/null || exit 2
done
lockstep collect e --no-wait && exit 0
exit 1
