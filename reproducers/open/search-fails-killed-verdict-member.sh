#!/bin/sh
# Known issue: A search fails a right program as "killed and not restarted".
# Expects: a search of a correct program exits 0 (S1, S6; B9: a verdict is one that Linux machines could give). The sweep
# kills the verdict member and always restarts it, and all of its own branches pass. The search reports
# "client was killed and not restarted", with a branch.toml that lacks the restart.
# CONTROL=1: the server is killed in place of the verdict member.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > node.py <<'E'
import socket, sys, time
peer, own = sys.argv[1], socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
own.bind(("", 9)); own.setblocking(False)
print("up", flush=True); heard, silent = time.time(), False
while time.time() < 1900000200:
    own.sendto(b"x", (peer, 9)); time.sleep(1)
    try:
        while True: own.recv(9); heard = time.time()
    except OSError: pass
    if silent != (time.time() - heard > 2.5):
        silent = not silent; print(peer, "is silent" if silent else "is back", flush=True)
E
victim=client; [ "$CONTROL" = 1 ] && victim=server
cat > e.toml <<E
date = "2030-03-17T17:46:40Z"
[[member]]
name = "client"
command = ["python3", "-S", "/node.py", "server"]
files = { "/node.py" = "node.py" }
verdict = true
[[member]]
name = "server"
command = ["python3", "-S", "/node.py", "client"]
files = { "/node.py" = "node.py" }
[[sweep]]
count = 40
members = ["$victim"]
actions = ["kill"]
faults = 4
E
"$LOCKSTEP_BIN" run e.toml --brief --out sweep > run.log 2>&1 || { tail run.log; echo "the sweep itself did not pass"; exit 2; }
"$LOCKSTEP_BIN" search e.toml --for 25s --first > search.log 2>&1; code=$?
tail -20 search.log
[ $code = 0 ] && { echo "the search was clean"; exit 0; }
grep -q 'was killed and not restarted' search.log || { echo "the search exited $code for another reason"; exit 2; }
echo "the search failed a correct program for a kill whose restart it had drawn and left out"; exit 1
