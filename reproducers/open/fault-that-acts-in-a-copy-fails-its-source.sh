#!/bin/bash
# Known issue: A pytest test fails if its `disk` fault or `reboot` acts only in forks of the cluster that was given it.
# CONTROL=1 asks for the fault in the copy. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
tree=$(realpath "${LOCKSTEP_TREE:-.}")
export PATH=$tree/.venv/bin:$PATH PYTHONPATH=$tree/python/src PYTHONDONTWRITEBYTECODE=1 LOCKSTEP_BINARY=$LOCKSTEP_BIN
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
printf '%s\n' '[[member]]' 'name = "db"' 'command = ["sleep", "1d"]' > e.toml
cat > test_it.py <<'END'
import os, pytest

@pytest.mark.episode("e.toml", until=1)
def test_it(cluster):
    is_control = os.environ.get("CONTROL") == "1"
    if not is_control:
        cluster.slow_disk("db", flush=0.5)
    with cluster.fork() as copy:
        if is_control:
            copy.slow_disk("db", flush=0.5)
        before = copy.now
        copy.exec("db", ["dd", "if=/dev/zero", "of=/data", "count=1", "conv=fsync"])
        assert copy.now - before >= 0.5
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo right; exit 0; }
grep -m1 'did nothing' log || cannot "$(tail log)"; exit 1
