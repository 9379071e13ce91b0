#!/bin/bash
# Known issue: A process that takes much memory at once is killed in place of the larger server that Linux would kill, so the run can pass.
# Needs luck: the agent measures a member by the real time that it has run, so what it finds depends on the host's speed.
# CONTROL=1 lets the newcomer take its memory slowly, so the server is killed as on Linux.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > server.py <<'END'
import subprocess, sys, time
heap = b"x" * (170 << 20)
time.sleep(1)
at_once = 'held = open("/dev/zero", "rb", 0).read(200 << 20); time.sleep(1)'
slowly = 'held = [(b"x" * (1 << 20), time.sleep(1), sum(range(200000))) for _ in range(200)]'
job = subprocess.run([sys.executable, "-c", "import time; " + (slowly if sys.argv[1] == "1" else at_once)])
print("the server lives, and the job ended with", job.returncode)
END
echo "member = [{ name = 'm', command = ['python3', '/s.py', '${CONTROL:-0}'], files = { '/s.py' = 'server.py' }, memory = '256MiB', verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml > log
cat log out/e/m.stdout
grep -q 'm exited with 137' log && exit 0
grep -q 'the server lives' out/e/m.stdout && exit 1
exit 2
