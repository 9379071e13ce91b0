#!/usr/bin/env bash
# Expects: a test fails for an assertion that breaks in its child process's copy, or breaks again in a saved cluster.
# CONTROL=1 uses no child, and breaks another assertion before the save.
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

def test_child(cluster):
    def work():
        with cluster.fork() as copy:
            break_it(copy)
    in_a_child(work)

def test_saved(cluster, lockstep_farm):
    break_it(cluster, "another" if CONTROL else "one leader")
    cluster.save("saved")
    cluster.remove()
    with lockstep_farm.start("saved") as again:
        break_it(again)
PY
PYTEST_DISABLE_PLUGIN_AUTOLOAD=1 timeout 120 "$PYTEST" -p lockstep.plugin -q -rA --tb=line > said 2>&1
grep '^PASSED' said | xargs
grep -q '^PASSED' said && exit 1
[ "$(grep -c "^the test's cluster .* broke 'one leader'" said)" = 2 ] || { cat said; exit 2; }
