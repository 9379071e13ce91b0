#!/bin/bash
# Known issue: If a `TestCase` reads `status()` or swallows `ClusterEnded` in its `tearDown`, a crash in its cluster does not fail the test.
# CONTROL=1 does that in a fixture. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
tree=$(realpath "${LOCKSTEP_TREE:-.}")
export PATH=$tree/.venv/bin:$PATH PYTHONPATH=$tree/python/src PYTHONDONTWRITEBYTECODE=1 LOCKSTEP_BINARY=$LOCKSTEP_BIN
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
cat > e.toml <<'END'
computing = "free"
seed = 1
member = [
  { name = "db", command = ["sh", "-c", "sleep 2; exit 1"] },
  { name = "client", verdict = true, command = ["sleep", "100"] },
]
END
cat > test_it.py <<'END'
import os, pytest, time, unittest

@pytest.mark.episode("e.toml")
class TestIt(unittest.TestCase):
    @pytest.fixture(autouse=True)
    def take(self, cluster, lockstep_farm):
        self.cluster, self.farm = cluster, lockstep_farm
        yield
        print(cluster.status())

    def tearDown(self):
        if os.environ.get("CONTROL") != "1":
            print(self.cluster.status())

    def test_it(self):
        self.cluster.resume()
        while any(it.id == self.cluster.id and it.state not in ("ended", "failed") for it in self.farm.clusters()):
            time.sleep(0.01)
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo "BUG: it passed"; exit 1; }
grep -q 'did not pass: db exited' log || cannot "$(tail log)"; echo right
