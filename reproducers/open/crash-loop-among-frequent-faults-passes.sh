#!/bin/bash
# Known issue: pytest passes a service's crash loop if some fault begins or ends during each of its runs, up to the end of the test.
# CONTROL=1 leaves the faults out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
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
fault='cluster.relaunch("other")'; [ "$CONTROL" = 1 ] && fault=
cat > c.yaml <<'END'
services:
  db: {image: box, restart: always, command: [sh, -c, 'sleep 12; exit 3']}
  other: {image: box, command: [sleep, 1d]}
END
printf '%s\n' 'compose = "c.yaml"' 'computing = "free"' 'seed = 1' 'date = "2027-01-01T00:00:00Z"' > e.toml
cat > test_it.py <<END
import pytest
@pytest.mark.episode("e.toml", images="images", until=1)
def test_it(cluster):
    for _ in range(6):
        $fault
        cluster.advance(10)
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo "BUG: it passed"; exit 1; }
grep 'did not pass: db keeps exiting' log || cannot "$(tail log)"
