#!/bin/sh
# Known issue: A search exits 0 though a lost host's failing branches were never counted.
# Expects: a search exits 0 only if every branch that began got a verdict, counts every branch, and survives the loss of a
# host (S1, S2, S8; B8: a fault in the farm never changes a verdict). A power loss sends the server into a long recovery,
# which ends in a crash. Such branches are still running when `--for` is over, and the search waits for them. Then their
# agent is killed, and starts again. They are neither run again nor counted, and the search exits 0.
# CONTROL=1: the agent is not killed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
trap 'exec 2> /dev/null; kill $UP $SEARCH; wait; cd /; rm -rf "$work"' EXIT
cat > server.py <<'E'
import os, time
if os.path.exists("/dirty"):
    print("recovering", flush=True)
    end = time.monotonic() + 6
    while time.monotonic() < end: sum(range(100000))
    raise SystemExit("the log is corrupt")
open("/dirty", "w").close(); os.sync(); time.sleep(9999)
E
cat > e.toml <<'E'
fork_at = "1s"
seed = 1
[[member]]
name = "server"
command = ["python3", "-S", "/server.py"]
files = { "/server.py" = "server.py" }
[[member]]
name = "driver"
command = ["sleep", "100"]
verdict = true
[[sweep]]
actions = ["freeze", "clock", "disk", "kill"]
faults = 1
E
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
agent=$("$LOCKSTEP_BIN" hosts --json | python3 -c 'import json, sys; host = json.loads(sys.stdin.readline()); print((host[0] if type(host) is list else host)["pid"])') || exit 2
"$LOCKSTEP_BIN" search e.toml --for 2s > search.log 2>&1 & SEARCH=$!
sleep 3.5
"$LOCKSTEP_BIN" status | tee status.log
[ "$(grep -c 'search-.*running\|running.*search-' status.log)" -gt 0 ] || { cat search.log; echo "no branch was running"; exit 2; }
[ "$CONTROL" = 1 ] || kill -9 "$agent"
wait $SEARCH; code=$?
tail -6 search.log
case $code in
    0) echo "branches that were on their way to a crash were lost with their agent, left uncounted, and the search exited 0"; exit 1;;
    1|3) echo "the search exited $code"; exit 0;;
    *) echo "the search exited $code"; exit 2;;
esac
