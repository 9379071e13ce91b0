#!/bin/bash
# Known issue: A container that starts during a `lookup` fault gets a copy of /etc/hosts with the other members commented out, and keeps that after the fault.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 takes the copy before the fault.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
cat > a.sh <<'END'
start() { mkdir -p /srv/c; cp /etc/hosts /srv/c/hosts; echo 'nameserver 127.0.0.1' > /srv/c/resolv.conf; }
[ "$1" = 1 ] && start
sleep 10; getent hosts db
[ "$1" = 1 ] || start
sleep 300
unshare -m sh -c 'mount --bind /srv/c/hosts /etc/hosts && mount --bind /srv/c/resolv.conf /etc/resolv.conf || exit 9
    getent ahostsv4 db > /dev/null && echo "db is found" || { echo "db is unknown"; exit 1; }'
END
cat > e.toml <<END
real_limit = "60s"
fault = [{ at = "5s", lookup = { member = "m", delay = "1s" }, lasting = "20s" }]
[[member]]
name = "db"
command = ["sleep", "1d"]
[[member]]
name = "m"
files = { "/a.sh" = "a.sh" }
command = ["sh", "/a.sh", "${CONTROL:-0}"]
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
case $code,$("$LOCKSTEP_BIN" logs out/e m) in
1,*'db is unknown'*) echo "wrong: the name is still unknown almost five minutes after a fault that only slowed lookups"; exit 1 ;;
0,*'db is found'*) echo "right: the name is found" ;;
*) head log; echo "could not run"; exit 2 ;;
esac
