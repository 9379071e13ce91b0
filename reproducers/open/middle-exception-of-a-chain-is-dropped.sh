#!/bin/bash
# Known issue: Two bugs that differ only in the middle of a chain of Python's exceptions can be one cause.
# CONTROL=1 makes that exception the first.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > d.py <<'END'
import sys
def explain():
    if sys.argv[1] == "lost": raise LookupError("an acknowledged write is lost")
    raise ValueError("the index is corrupt")
def read():
    try: return {}["k"]
    except KeyError:
        if sys.argv[2] != "1": explain()
    explain()
def step():
    try: read()
    except Exception as e: raise RuntimeError("a step went wrong") from e
try: step()
except Exception as e: raise SystemError("the workload stopped") from e
END
cat > e.toml <<END
computing = "free"
seed = 1
vars = { bug = "lost" }
member = [{ name = "m", command = ["python3", "/d.py", "{bug}", "${CONTROL:-0}"], files = { "/d.py" = "d.py" }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml --out old; "$LOCKSTEP_BIN" run e.toml --out new --set bug=corrupt
is_new=$("$LOCKSTEP_BIN" failures ./new --against ./old --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["new"])')
case $is_new in True) exit 0;; False) exit 1;; *) exit 2;; esac
