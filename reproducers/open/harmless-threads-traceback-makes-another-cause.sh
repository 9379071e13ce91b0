#!/bin/bash
# Known issue: One bug is listed as two causes if, in only some of the runs, another thread prints a harmless traceback just before the failure.
# CONTROL=1 has the thread do so in both.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > d.py <<'END'
import sys, threading
def poll(): raise ConnectionResetError("the peer went")
if sys.argv[1] == "1": thread = threading.Thread(target=poll); thread.start(); thread.join()
raise ValueError("lost a write")
END
cat > e.toml <<'END'
seed = 1
computing = "free"
vars = { polls = 1 }
member = [{ name = "m", command = ["python3", "/d.py", "{polls}"], files = { "/d.py" = "d.py" }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml --out old
"$LOCKSTEP_BIN" run e.toml --out new --set polls="${CONTROL:-0}"
case $("$LOCKSTEP_BIN" failures new --against old --json | jq .new) in false) exit 0;; true) exit 1;; *) exit 2;; esac
