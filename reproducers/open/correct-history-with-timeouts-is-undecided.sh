#!/bin/bash
# Known issue: A right history with time-outs, within the stated bound, is `incomplete`.
# Expects: a key with 10,000 operations of which five overlap is decided, and "operations that timed out do not count as overlapping"
# (docs/drivers.md; promise C17). Five threads do 8,000 reads, writes and compare-and-sets of five values on a correct register, which is the
# usual register test. One change in ten times out, and half of those take effect up to 200 ms late. CONTROL=1: none times out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
cat > driver.py <<END
import contextlib, random, threading, time
from lockstep_guest import History
history, register, lock = History(), {}, threading.Lock()
def locked(act):
    with lock:
        return act()
def request(chance, act, may_time_out=True):
    fate = chance.random() if may_time_out and not "${CONTROL:-}" else 1
    time.sleep(chance.uniform(0.001, 0.01))
    if fate < 0.05:
        threading.Timer(chance.uniform(0, 0.2), locked, [act]).start()
    result = locked(act) if fate >= 0.1 else None
    time.sleep(chance.uniform(0.001, 0.01))
    if fate < 0.1:
        raise TimeoutError
    return result
def client(number):
    chance = random.Random(number)
    for _ in range(1600):
        kind, old, new = chance.choice("rwc"), chance.randrange(5), chance.randrange(5)
        with contextlib.suppress(TimeoutError):
            if kind == "r":
                history.read("x", lambda: request(chance, lambda: register.get("x"), False))
            elif kind == "w":
                history.write("x", new, lambda: request(chance, lambda: register.update(x=new)))
            else:
                history.compare_and_set("x", old, new, lambda: request(chance, lambda: register.get("x") == old and not register.update(x=new)))
threads = [threading.Thread(target=client, args=(number,)) for number in range(5)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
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
lockstep run e.toml --repeat 3 > said; code=$?; [ -s out/e-0/driver.histories ] || broken "no history"
echo "a correct register's histories gave $(tail -1 said | cut -d: -f1) $(grep -m1 -o 'too many.*' said)"; [ $code = 0 ] || exit 1
