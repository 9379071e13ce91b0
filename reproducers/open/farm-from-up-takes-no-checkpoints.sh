#!/bin/bash
# Known issue: A farm from plain `lockstep up` takes no checkpoints, with no notice, though the manual says to start one that way to get them.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 gives `up` a `--data`.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap '[ -z "$farm" ] || { kill $farm; wait; } 2> /dev/null; cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
printf '%s\n' 'warp = "off"' '[[member]]' 'name = "m"' 'command = ["sleep", "7"]' 'verdict = true' > e.toml
data=(); [ "${CONTROL:-0}" = 1 ] && data=(--data "$work/data" --new-farm "$(date -I)")
LOCKSTEP_CHECKPOINT_EVERY=2s TMPDIR=$work "$LOCKSTEP_BIN" up "${data[@]}" > up.log 2>&1 & farm=$!
for _ in $(seq 300); do settings=$(grep -so '/.*/env$' up.log) && break; sleep 0.1; done
. "$settings" && timeout 100 "$LOCKSTEP_BIN" run e.toml > log 2>&1 || { cat up.log log; echo "could not run"; exit 2; }
count=$(find "$work" -type f \( -path '*/v1/snapshots/*' -o -path '*/trunks-v1/*' \) -size +4k | wc -l)
[ "$count" = 0 ] && { echo "wrong: no checkpoint in a run of three intervals"; exit 1; }
echo "right: $count checkpoints"
