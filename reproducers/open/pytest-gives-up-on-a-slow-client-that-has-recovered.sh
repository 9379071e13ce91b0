#!/bin/bash
# Known issue: pytest says that a sound service keeps exiting if a standing fault has twice ended it after nearly two minutes, and it fails once more after that is undone.
# CONTROL=1 has it give up after 70 s. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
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
wait=110; [ "$CONTROL" = 1 ] && wait=70
cat > c.yaml <<END
services:
  db: {image: box, command: httpd -f -h /etc}
  app:
    image: box
    restart: on-failure
    command: [sh, -c, 'sleep 1; while timeout 3 wget -qO/dev/null db/hostname; do sleep 5; done; sleep $wait; exit 1']
END
cat > test_it.py <<'END'
import pytest

@pytest.mark.episode("c.yaml", images="images", until=5)
def test_it(cluster):
    cluster.kill("db")
    cluster.advance(360)
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo right; exit 0; }
grep 'did not pass: app keeps exiting' log || cannot "$(tail log)"; exit 1
