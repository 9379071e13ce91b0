#!/bin/bash
# Known issue: After a pytest test, the wait for a service's recovery runs into the episode's later faults, and what they cause fails the test.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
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
first='mkdir /once && exit 1'; [ "$CONTROL" = 1 ] && first=:
cat > c.yaml <<END
services:
  app: {image: box, restart: on-failure, command: [sh, -c, '$first; exec sleep 1d']}
  db: {image: box, command: httpd -f -h /etc}
  client: {image: box, command: [sh, -c, 'sleep 1; while wget -qO/dev/null db/hostname; do sleep 0.3; done; exit 1']}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'fault = [{ at = "29s", crash = "db" }]' > e.toml
cat > test_it.py <<'END'
import pytest

@pytest.mark.episode("e.toml", images="images", until=1)
def test_it(cluster):
    cluster.advance(5)
END
timeout 600 pytest -q -p no:cacheprovider test_it.py > log 2>&1 && { echo right; exit 0; }
grep 'did not pass: client exited' log || cannot "$(tail log)"; exit 1
