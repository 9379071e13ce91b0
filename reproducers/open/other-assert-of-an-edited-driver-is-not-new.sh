#!/bin/bash
# Known issue: `failures` takes a panic for a known one whose line has moved if it has the same words and file, as two `unwrap()`s do, once an upload's contents have changed.
# CONTROL=1 leaves the file as it is.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > m <<'END'
echo "thread 'main' panicked at src/main.rs:$LINE:5:"; echo explicit panic; exit 101
END
cat > e.toml <<'END'
seed = 1
vars = { line = 3 }
member = [{ name = "m", command = ["sh", "/m"], files = { "/m" = "m" }, env = { LINE = "{line}" }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml --out old
[ "$CONTROL" = 1 ] || echo "# an edit" >> m
"$LOCKSTEP_BIN" run e.toml --out new --set line=90
case $("$LOCKSTEP_BIN" failures new --against old --json | jq .new) in true) exit 0;; false) exit 1;; *) exit 2;; esac
