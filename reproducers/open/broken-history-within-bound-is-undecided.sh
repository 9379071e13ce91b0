#!/bin/bash
# Known issue: A broken history within the stated bound is `incomplete`, not `fail`.
# Expects: a key with 10,000 operations "of which five overlap at all times" is decided, and the episode fails if it is not linearizable
# (docs/drivers.md; promises C16, C17). Five threads do 9,500 reads and writes in all on a correct register, none times out, and then one
# read finds the key gone. CONTROL=1: 500 operations.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
cat > driver.py <<END
import random, threading, time
from lockstep_guest import History
history, register = History(), {}
def slowly(chance, act):
    time.sleep(chance.uniform(0.001, 0.01)); result = act(); time.sleep(chance.uniform(0.001, 0.01))
    return result
def client(number):
    chance = random.Random(number)
    for step in range($([ -n "${CONTROL:-}" ] && echo 100 || echo 1900)):
        if chance.random() < 0.5:
            history.write("x", [number, step], lambda: slowly(chance, lambda: register.update(x=[number, step])))
        else:
            history.read("x", lambda: slowly(chance, lambda: register.get("x")))
threads = [threading.Thread(target=client, args=(number,)) for number in range(5)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
history.read_all(dict)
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
lockstep run e.toml > said; [ -s out/e/driver.histories ] || broken "no history"
grep -q '^FAIL' said && grep -q 'is linearizable' said && { echo "the lost write failed the episode"; exit 0; }
echo "a lost write in a history within the bound gave: $(head -2 said | xargs -d '\n')"; exit 1
