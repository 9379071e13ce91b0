#!/bin/bash
# Known issue: After a process has mapped, touched and unmapped a small piece of shared memory 12,000 times, any kill for memory in its member makes the run `incomplete`, for "shared memory in over 12,000 separate places", though it never had more than two at once.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 makes 11,000 mappings in place of 13,000.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
[ -x /usr/bin/python3 ] || { echo "needs /usr/bin/python3"; exit 2; }
cat > a.py <<'END'
import mmap, os, sys
kept = mmap.mmap(-1, 12288)
kept[5000] = 1
for _ in range(int(sys.argv[1])):
    with mmap.mmap(-1, 12288) as brief:
        brief[5000] = 1
if not os.fork():
    held = [b"x" * (10 << 20) for _ in range(40)]
    os._exit(0)
sys.exit(os.wait()[1] != 9)
END
cat > e.toml <<END
real_limit = "100s"
[[member]]
name = "m"
memory = "256MiB"
files = { "/a.py" = "a.py" }
command = ["/usr/bin/python3", "/a.py", "$([ "${CONTROL:-0}" = 1 ] && echo 11000 || echo 13000)"]
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
head -n 3 log
[ $code = 0 ] && { echo "right: the child was killed, and the run passed"; exit 0; }
grep -q 'separate places' log || { echo "could not run: exit code $code"; exit 2; }
echo "wrong: incomplete for 12,000 separate places, with two mappings of three pages"; exit 1
