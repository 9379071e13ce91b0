#!/bin/bash
# Known issue: `lockstep retry` can report `fixed` when your change has only moved the bug to another moment of the run.
# A restart tears a file for 40 ms from 64.98 s in the old program, and from 100.98 s in the new. CONTROL=1 prints a line as that begins.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > server.sh <<'END'
[ -e /half-done ] && { echo "fatal: the snapshot is torn" >&2; exit 1; }
[ -e /booted ] && exec sleep 9999
touch /booted; sync; sleep $1
[ "$2" = 1 ] && echo "rewriting the snapshot"
touch /half-done; sync; sleep 0.04; rm /half-done; sync; sleep 9999
END
cat > e.toml <<END
seed = 1
computing = "free"
vars = { begins = "64.98" }
[[member]]
name = "server"
command = ["sh", "/server.sh", "{begins}", "${CONTROL:-0}"]
files = { "/server.sh" = "server.sh" }
[[member]]
name = "driver"
command = ["sleep", "150"]
verdict = true
[[fault]]
at = "65s"
restart = "server"
END
timeout 60 "$LOCKSTEP_BIN" run e.toml --out old
sed s/65s/101s/ e.toml > later.toml
timeout 60 "$LOCKSTEP_BIN" run later.toml --out new --set begins=100.98
grep -q torn old/*/server.stderr && grep -q torn new/*/server.stderr || { echo "the programs do not both have the bug"; exit 2; }
timeout 200 "$LOCKSTEP_BIN" retry old/e e.toml --set begins=100.98 --runs 4
case $? in 0) echo "a program that still has the bug was called fixed"; exit 1;; 1 | 3) exit 0;; *) exit 2;; esac
