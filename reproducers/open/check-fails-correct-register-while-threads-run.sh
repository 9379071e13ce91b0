#!/bin/bash
# Known issue: `History.check()` fails a right history while threads still run.
# Expects: History.check() fails the episode only if a key is not linearizable; a History takes operations "from any number of threads"
# (docs/drivers.md; promise C16). The register is a dict under a lock, so every history of it is linearizable. The load runs in daemon
# threads, which are still at work when the main thread calls check(). CONTROL=1: they are stopped and joined first.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
cat > driver.py <<END
import itertools, threading, time
from lockstep_guest import History
history, register, lock, values, stop = History(), {}, threading.Lock(), itertools.count(), threading.Event()
def put(key, value):
    with lock:
        register[key] = value
def swap(key, old, new):
    time.sleep(0.0025)
    with lock:
        replaced = register.get(key) == old
        register.update({key: new} if replaced else {})
    return replaced
def writer(key):
    while not stop.wait(0.001):
        value = next(values)
        history.write(key, value, lambda: put(key, value))
def swapper(key):
    while not stop.wait(0.003):
        old, new = history.read(key, lambda: register.get(key)), next(values)
        history.compare_and_set(key, old, new, lambda: swap(key, old, new))
threads = [threading.Thread(target=work, args=(key,), daemon=True) for key in "abcdefgh" for work in (writer, swapper)]
[thread.start() for thread in threads]
time.sleep(5)
if "${CONTROL:-}":
    stop.set(), [thread.join() for thread in threads]
history.check()
END
cat > e.toml <<END
[[member]]
name = "driver"
command = ["python3", "/driver.py"]
env = { PYTHONPATH = "/run/lockstep" }
files = { "/driver.py" = "driver.py" }
verdict = true
END
lockstep run e.toml --repeat 30 --brief --json > said; [ "$(wc -l < said)" = 30 ] || broken "not every run got a verdict"
wrong=$(grep -c '"reason":"driver broke the assertion' said)
grep -o '"text":"[^}]*}' said | head -1
echo "$wrong of 30 runs on a correct register failed as not linearizable"; [ $wrong = 0 ] || exit 1
