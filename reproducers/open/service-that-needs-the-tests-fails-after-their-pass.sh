#!/bin/bash
# Known issue: A service that restarted in the minute before the verdict, and exits once the tests are gone, fails the run as a crash loop.
# CONTROL=1 lets the worker wait for the mock, so that it never exits before the verdict. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
first=; [ "$CONTROL" = 1 ] && first='sleep 3;'
cat > c.yaml <<END
services:
  w: {image: box, restart: on-failure, command: [sh, -c, '$first while wget -qO/dev/null t/hostname; do sleep 1; done; exit 1']}
  t: {image: box, command: [sh, -c, 'sleep 2; httpd -h /etc; sleep 20']}
END
printf '%s\n' 'compose = "c.yaml"' 'service.t.verdict = true' > e.toml
timeout 600 "$LOCKSTEP_BIN" run e.toml --images images --computing free --seed 1 --date 2027-01-01T00:00:00Z > log 2>&1 && { echo right; exit 0; }
grep -m1 'w keeps exiting' log || cannot "$(tail log)"; exit 1
