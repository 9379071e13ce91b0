#!/bin/sh
# Known issue: `retry` says `fixed` though no fault found its line.
# Expects: `retry` does not say `fixed` when no run of the new programs had its fault at the moment that matters (S10; B9).
# A crash during a compaction tears the store. The new programs have the same bug. They only word their log line otherwise,
# and start 0.3 s later. No fault finds its line, each falls outside the compaction, and `retry` exits 0.
# CONTROL=1: the line keeps its words.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > store.sh <<'E'
[ -e /busy ] && { echo torn; exit 7; }
sleep $2
while :; do sleep 9; echo $1; : > /busy; sleep .1; rm /busy; done
E
cat > e.toml <<'E'
[vars]
line = "compacting"
start = "0"
[[member]]
name = "store"
command = ["sh", "/store.sh", "{line}", "{start}"]
files = { "/store.sh" = "store.sh" }
[[member]]
name = "driver"
command = ["sleep", "100"]
verdict = true
[[fault]]
at = "9060ms"
relaunch = "store"
E
"$LOCKSTEP_BIN" run e.toml > run.log 2>&1
grep -q 'store exited with 7' run.log || { cat run.log; echo "the episode did not fail as planned"; exit 2; }
line="starting a compaction"; [ "$CONTROL" = 1 ] && line=compacting
"$LOCKSTEP_BIN" retry out/e e.toml --set "line=$line" --set start=0.3 > retry.log 2>&1; code=$?
tail -6 retry.log
case $code in
    0) echo "retry called the bug fixed, though none of the new programs' faults found its line"; exit 1;;
    1|3) echo "retry exited $code, and did not call it fixed"; exit 0;;
    *) echo "retry exited $code"; exit 2;;
esac
