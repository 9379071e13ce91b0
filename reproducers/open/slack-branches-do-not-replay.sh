#!/bin/sh
# Known issue: In slack mode a fork changes its source, so branches do not replay.
# Expects: with warp = "slack", every branch of a sweep replays exactly, or its report says why not (B10, R1, R3), and being
# forked does not change the source (B5, R4). Plain use: a sweep with no `fork_at`, so each branch is forked at its first fault.
# A fork gives each member of the trunk an extra turn, in which it fires the timers that it was sleeping through and forgets
# where its slack would have ended. Later branches inherit that, and their replays, which have no such fork, differ.
# CONTROL=1 runs the same file with warp = "jump".
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
mode=slack; [ "$CONTROL" = 1 ] && mode=jump
cat > e.toml <<T
warp = "$mode"
[[member]]
name = "n"
count = 3
command = ["python3", "-c", """
import time
for _ in range(2000):
    time.sleep(0.0103)
    print(time.monotonic(), flush=True)
"""]
[[member]]
name = "v"
command = ["sleep", "25"]
verdict = true
[[sweep]]
count = 30
actions = ["partition"]
lasting = ["1s", "2s"]
T
timeout 50 "$LOCKSTEP_BIN" --json run e.toml --out out > run.json || { echo "the run itself did not pass"; exit 2; }
[ "$(grep -c '"not_replayable":null' run.json)" = 30 ] || { echo "the reports do not call all 30 branches replayable here"; exit 2; }
timeout 50 "$LOCKSTEP_BIN" --json replay out --out replays > replay.json 2> replay.err; code=$?
differed=$(grep -c '"differed":true' replay.json)
if [ "$differed" -gt 0 ]; then
    grep -o 'the replay differs[^"]*' replay.json | head -2
    echo "all 30 reports say that they can be replayed, and $differed replays differed (exit code $code)"; exit 1
fi
[ $code = 0 ] || { cat replay.err; echo "replay exited with $code"; exit 2; }
echo "all 30 branches replayed exactly"
