#!/bin/bash
# Known issue: A verdict member that runs `writer | tee log; check` is `incomplete` if a `signal` fault kills the writer, and the check passes within a second.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
to='| tee'; [ "$CONTROL" = 1 ] && to='>'
cat > t.sh <<END
python3 -uc 'import time
for i in range(999): open("/db", "a").write(f"{i}\n"); print(i); time.sleep(1)' $to /acks
cmp /db /acks || exit 1
END
cat > e.toml <<'END'
fault = [{ at = "5500ms", signal = { member = "m", process = "python3", signal = "KILL" } }]
member = [{ name = "m", verdict = true, files = { "/t.sh" = "t.sh" }, command = ["sh", "/t.sh"] }]
END
run e.toml
[ $code = 0 ] && { echo right; exit 0; }; grep -q INCOMPLETE log || cannot "another failure"; echo BUG; exit 1
