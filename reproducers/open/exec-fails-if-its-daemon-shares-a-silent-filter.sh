#!/bin/bash
# Known issue: `lockstep exec` reports an error if its command and a daemon that the command starts both write to a filter that prints nothing, such as `logger` or `grep`.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
tree=$(realpath "${LOCKSTEP_TREE:-.}")
export PATH=$tree/.venv/bin:$PATH PYTHONPATH=$tree/python/src PYTHONDONTWRITEBYTECODE=1 LOCKSTEP_BINARY=$LOCKSTEP_BIN
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
echo 'member = [{ name = "m", command = ["sleep", "1d"] }]' > e.toml
cat > check.py <<'END'
import os, sys
from lockstep import Farm, LockstepError

script = "exec > >(%s) 2>&1; echo starting; nohup tail -f /dev/null &" % ("cat" if os.environ.get("CONTROL") == "1" else "grep ERROR")
with Farm.local() as farm, farm.start("e.toml", until=1) as cluster:
    try:
        cluster.exec("m", ["bash", "-c", script])
    except LockstepError as error:
        print("BUG:", error)
        sys.exit(9)
END
timeout 600 python3 check.py
case $? in 0) echo right;; 9) exit 1;; *) cannot "another failure";; esac
