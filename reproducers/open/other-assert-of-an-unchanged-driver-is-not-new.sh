#!/bin/bash
# Known issue: `failures` takes a panic for a known one whose line has moved if it has the same words and file, as two `unwrap()`s do, and the known one has not come with it.
# CONTROL=1 puts the second in another file.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > e.toml <<'END'
vars = { place = "main.rs:3" }
[[member]]
name = "driver"
command = ["sh", "-c", "echo \"thread 'main' panicked at src/{place}:5:\"; echo explicit panic; exit 101"]
verdict = true
END
place=main.rs:90; [ "$CONTROL" = 1 ] && place=check.rs:90
"$LOCKSTEP_BIN" run e.toml --out old
"$LOCKSTEP_BIN" run e.toml --out new --set place=$place
case $("$LOCKSTEP_BIN" failures new --against old --json | jq .new) in true) exit 0;; false) exit 1;; *) exit 2;; esac
