#!/usr/bin/env bash
# Known issue: pytest does not judge the clusters of a test that gets `lockstep_farm` only through `request.getfixturevalue`.
# CONTROL=1 names the fixture.
PATH=$(realpath "$LOCKSTEP_TREE")/.venv/bin:$PATH
PYTEST=$(command -v pytest) || exit 2
export LOCKSTEP_BINARY=$(realpath "$LOCKSTEP_BIN") PYTHONPATH=$(realpath "$LOCKSTEP_TREE")/python/src PYTHONDONTWRITEBYTECODE=1
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN
D=$(mktemp -d); trap 'rm -rf "$D"' EXIT; cd "$D" || exit 2
export XDG_CACHE_HOME=$D/cache
printf '[[member]]\nname = "m"\ncommand = ["sleep", "100000"]\n' > e.toml
cat > test_it.py <<'PY'
import json, os, pytest
pytestmark = pytest.mark.episode("e.toml", until=1)
CONTROL = os.environ.get("CONTROL") == "1"

def break_it(cluster, message="one leader"):
    said = {"assert_type": "always", "message": message, "hit": True, "must_hit": True, "condition": False}
    cluster.exec("m", ["sh", "-c", "cat > /run/lockstep/assertions"], input=json.dumps({"antithesis_assert": said}) + "\n")
    cluster.advance(1)

@pytest.mark.usefixtures("lockstep_farm" if CONTROL else "tmp_path")
def test_lazy(request):
    with request.getfixturevalue("lockstep_farm").start("e.toml", until=1) as cluster:
        break_it(cluster)
PY
PYTEST_DISABLE_PLUGIN_AUTOLOAD=1 timeout 120 "$PYTEST" -p lockstep.plugin -q -rA --tb=line > said 2>&1
grep '^PASSED' said | xargs
grep -q '^PASSED' said && exit 1
[ "$(grep -c "^the test's cluster .* broke 'one leader'" said)" = 1 ] || { cat said; exit 2; }
