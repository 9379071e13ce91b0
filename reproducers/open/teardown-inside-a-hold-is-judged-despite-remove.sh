#!/bin/bash
# Known issue: If a service is recovering as a pytest test ends, what a fixture then stops inside its `forward` or `hold` block is an error, though it calls `remove()`.
# CONTROL=1 has no `forward`. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
tree=$(realpath "${LOCKSTEP_TREE:-.}")
export PATH=$tree/.venv/bin:$PATH PYTHONPATH=$tree/python/src PYTHONDONTWRITEBYTECODE=1 LOCKSTEP_BINARY=$LOCKSTEP_BIN
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
cat > c.yaml <<'END'
services:
  db: {image: box, command: [sh, -c, 'sleep 1; httpd -p 5432 -h /etc; until test -e /stop; do sleep 1; done; killall httpd']}
  app: {image: box, restart: on-failure, command: [sh, -c, 'while wget -qO/dev/null db:5432/hostname; do sleep 1; done; exit 1']}
END
cat > test_it.py <<'END'
import contextlib, os, pytest

@pytest.fixture
def db(lockstep_farm):
    cluster = lockstep_farm.start("c.yaml", until=10, images="images")
    with contextlib.nullcontext() if os.environ.get("CONTROL") == "1" else cluster.forward("db", 5432) as address:
        yield address
        cluster.exec("db", ["touch", "/stop"])
        cluster.advance(2)
    cluster.remove()

def test_it(db): pass
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo right; exit 0; }
grep 'did not pass: app keeps exiting' log || cannot "$(tail log)"; exit 1
