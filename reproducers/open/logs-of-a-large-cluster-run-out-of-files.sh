#!/bin/bash
# Known issue: Under the usual soft limit of 1,024 open files, `lockstep logs` and `lockstep timeline` cannot read the results of a cluster of several hundred members.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 raises the soft limit to 4,096.
dir=$(mktemp -d) || exit 2
trap 'rm -rf "$dir"' EXIT
cd "$dir" || exit 2
export HOME=$dir XDG_CACHE_HOME=$dir/cache XDG_STATE_HOME=$dir/state TMPDIR=$dir
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
ulimit -Sn 4096 || exit 2
[ "$CONTROL" = 1 ] || ulimit -Sn 1024
cat > e.toml <<'END'
[[member]]
name = "node"
count = 400
command = ["sh", "-c", "echo hello; echo warning >&2"]
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1 || { tail -n 3 log; exit 2; }
"$LOCKSTEP_BIN" logs out/e > lines 2> errors; logs=$?
"$LOCKSTEP_BIN" timeline out/e > /dev/null 2>> errors; timeline=$?
echo "logs exited with $logs after $(wc -l < lines) of 800 lines, and timeline with $timeline. $(head -n 1 errors)"
[ $logs$timeline = 00 ] && [ "$(wc -l < lines)" = 800 ] || exit 1
