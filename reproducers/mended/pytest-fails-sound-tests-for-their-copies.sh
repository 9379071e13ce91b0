#!/usr/bin/env bash
# Expects: a test is not blamed for the past of a wider fixture's cluster, or for a copy that its child process has removed.
# CONTROL=1 gives the fixture a test's scope, whose cluster the test then removes, and uses no child.
PATH=$(realpath "$LOCKSTEP_TREE")/.venv/bin:$PATH
PYTEST=$(command -v pytest) || exit 2
export LOCKSTEP_BINARY=$(realpath "$LOCKSTEP_BIN") PYTHONPATH=$(realpath "$LOCKSTEP_TREE")/python/src PYTHONDONTWRITEBYTECODE=1
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
D=$(mktemp -d); trap 'rm -rf "$D"' EXIT; cd "$D" || exit 2
export XDG_CACHE_HOME=$D/cache
printf '[[member]]\nname = "m"\ncommand = ["sleep", "100000"]\n' > e.toml
cat > test_it.py <<'PY'
import json, multiprocessing, os, pytest
pytestmark = pytest.mark.episode("e.toml", until=1)
CONTROL = os.environ.get("CONTROL") == "1"

def break_it(cluster, message="one leader"):
    said = {"assert_type": "always", "message": message, "hit": True, "must_hit": True, "condition": False}
    cluster.exec("m", ["sh", "-c", "cat > /run/lockstep/assertions"], input=json.dumps({"antithesis_assert": said}) + "\n")
    cluster.advance(1)

def in_a_child(work):
    if CONTROL:
        return work()
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join()
    assert child.exitcode == 0

@pytest.fixture(scope="function" if CONTROL else "module")
def split_brain(lockstep_farm):
    with lockstep_farm.start("e.toml", until=1) as cluster:
        break_it(cluster)
        yield cluster

def test_wider_fixture(split_brain):
    with split_brain.fork() as copy:
        copy.advance(1)
    split_brain.remove()

def test_child(cluster):
    copy = cluster.fork()
    def work():
        with copy:
            copy.advance(1)
    in_a_child(work)
PY
PYTEST_DISABLE_PLUGIN_AUTOLOAD=1 timeout 120 "$PYTEST" -p lockstep.plugin -q --tb=line > said 2>&1 && exit 0
grep "^the test's cluster" said && { tail -1 said; exit 1; }
cat said; exit 2
