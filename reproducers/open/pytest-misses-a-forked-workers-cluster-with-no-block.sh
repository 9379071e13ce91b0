#!/bin/bash
# Known issue: pytest does not judge a cluster that a test's `multiprocessing` worker forks or starts, unless the worker ends it with a `with` block.
# CONTROL=1 does that work in the test's own process. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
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
import multiprocessing, os, pytest

def work(cluster):
    copy = cluster.fork()
    copy.exec("db", ["sh", "-c", "kill -9 2"], check=False)
    copy.advance(1)

@pytest.mark.episode("e.toml", until=1)
def test_it(cluster):
    if os.environ.get("CONTROL") == "1":
        return work(cluster)
    worker = multiprocessing.get_context("fork").Process(target=work, args=[cluster])
    worker.start()
    worker.join()
    assert worker.exitcode == 0
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo "BUG: it passes"; exit 1; }
grep -m1 'db exited with 137' log || cannot "$(tail log)"
