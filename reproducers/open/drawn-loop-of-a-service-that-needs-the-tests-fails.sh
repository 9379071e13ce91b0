#!/bin/bash
# Known issue: A service that cannot run without the verdict service fails as a crash loop if a drawn fault has it looping at the verdict. Give it `may_crash = true`.
# CONTROL=1 undoes the fault before the verdict. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
heal=; [ "$CONTROL" = 1 ] && heal='{ at = "15s", heal = true, drawn = true }'
cat > c.yaml <<'END'
services:
  w: {image: box, restart: on-failure, command: [sh, -c, 'sleep 1; while timeout 1 wget -qO/dev/null t/hostname; do sleep 1; done; exit 1']}
  t: {image: box, command: [sh, -c, 'httpd -h /etc; sleep 40']}
END
cat > e.toml <<END
compose = "c.yaml"
fork_at = "0s"
service.t.verdict = true
fault = [{ at = "5s", partition = [["w"], ["t"]], drawn = true }, $heal]
END
timeout 600 "$LOCKSTEP_BIN" run e.toml --images images --computing free --seed 1 --date 2027-01-01T00:00:00Z > log 2>&1 && { echo right; exit 0; }
grep -m1 'w keeps exiting' log || cannot "$(tail log)"; exit 1
