#!/bin/bash
# Known issue: After Ctrl-C, a failure to save the output is not told.
# Expects: Ctrl-C saves running episodes as `incomplete` (V14), and an error in that is told. While an episode runs, its results
# cannot be written, since a file stands where their folder would go. Ctrl-C must then say that they were not saved.
# CONTROL=1 leaves the place free, and expects the report.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "echo hello; sleep 100"]\nverdict = true\n' > e.toml
set -m; "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 & pid=$!; set +m
sleep 3; [ "$CONTROL" = 1 ] || { rm -rf out; : > out; }
kill -INT $pid; wait $pid; status=$?; cat log
[ -s out/e/report.json ] && { echo "the results were saved"; exit 0; }
grep -qi 'not a directory\|exists\|could not\|cannot\|not saved' log && { echo "the error was told"; exit 0; }
echo "nothing was saved, and run exited $status with no word of the error"; exit 1
