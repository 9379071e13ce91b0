#!/bin/sh
# Known issue: Killing a member with `results` before its `start` panics its kernel.
# Expects: an episode gets a verdict if a member with `results` loses power before its `start` (V4, V8, Q6; a fault that
# can do nothing gives a notice, V7). A sweep draws such kills for any member that starts late. The member's kernel
# panics at the end, in each of four attempts, and the episode is `cluster-failed`.
# CONTROL=1: the kill comes after the member has booted.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
at=5s; [ "$CONTROL" = 1 ] && at=15s
cat > e.toml <<E
[[member]]
name = "joiner"
start = "10s"
command = ["sh", "-c", "echo joined > /log; sleep 999"]
results = ["/log"]
[[member]]
name = "driver"
command = ["sleep", "20"]
verdict = true
[[fault]]
at = "$at"
kill = "joiner"
E
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1; code=$?
head -4 run.log
grep -q '"outcome": "cluster-failed"' out/e/report.json && { echo "the episode got no verdict, since its kernel panicked"; exit 1; }
[ $code -le 1 ] && { echo "the episode got a verdict"; exit 0; }
echo "run exited $code"; exit 2
