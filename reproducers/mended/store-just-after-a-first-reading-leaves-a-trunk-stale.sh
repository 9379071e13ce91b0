#!/bin/bash
# Expects: a cached base run "is never stale". Another cluster opens a huge file, which keeps the agent's reader of host files busy.
# A base run reads a mapped file meanwhile, and the writer stores to it before the fork. The next run must see that store.
# CONTROL=1 leaves the huge file out. It mounts in a namespace of its own.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
[ -n "${INSIDE:-}" ] || INSIDE=1 LOCKSTEP_BIN=$LOCKSTEP_BIN exec unshare -rm "$0"
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
mount -t tmpfs -o mode=755 none /usr/src && echo old > /usr/src/file && truncate -s "$([ -n "${CONTROL:-}" ] && echo 1 || echo 1T)" /usr/src/huge || exit 2
chmod a+r /usr/src/*
unshare --map-user=1000 --map-group=1000 "$LOCKSTEP_BIN" up --new-farm "$(date -I)" --data farm > log 2>&1 & farm=$!
for _ in $(seq 300); do [ -e farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c1 /usr/src/huge; sleep 1d"]\n' > busy.toml
cat > e.toml <<'END'
warp = "off"
fork_at = "4s"
member = [{ name = "m", verdict = true, command = ["sh", "-c", "read word < /usr/src/file; echo $word; sleep 4"] }]
branch = [{ name = "b" }]
END
"$LOCKSTEP_BIN" start busy.toml --until 1s > /dev/null || exit 2
python3 - "$LOCKSTEP_BIN" <<'END' || exit 2
import json, mmap, subprocess, sys, time
said = lambda *args: subprocess.run([sys.argv[1], *args], capture_output=True, text=True).stdout
file = open("/usr/src/file", "r+b"); pages = mmap.mmap(file.fileno(), 0); pages[:3] = b"one"
run = subprocess.Popen([sys.argv[1], "run", "e.toml", "--out", "first"])
while run.poll() is None and not any("one" in said("logs", json.loads(it)["id"]) for it in said("status", "--json").splitlines()):
    time.sleep(0.05)
time.sleep(0.5)
pages[:3] = b"two"
sys.exit(run.wait())
END
"$LOCKSTEP_BIN" run e.toml --out second || exit 2
[ "$(cat second/e.b/m.stdout)" = two ] || { echo "the second run read $(cat second/e.b/m.stdout), and the file has $(cat /usr/src/file)"; exit 1; }
