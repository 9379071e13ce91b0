#!/bin/sh
# Known issue: A healthy connection jumps to an address's old holder every 30 s.
# Expects: once an address has moved, a connection that keeps working stays with the new holder (promises N7, B9). The old holder
# still has the address, as after a freeze or a crash of its failover script. The client has heard the new holder's claim. Linux
# does not ask again for a neighbour that acknowledges its data, and when it does ask, it asks the one that it knows first.
# CONTROL=1 has the old holder drop the address.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, subprocess, sys, time
V, me = "10.0.0.100", int(sys.argv[1])
def at(t): time.sleep(max(0, t - time.monotonic()))
def ip(verb): subprocess.run(["ip", "address", verb, V + "/16", "dev", "eth0"], check=True)
if me == 0:
    ip("add"); at(1)
    if sys.argv[2] == "1": ip("del")
    at(700)
elif me == 1:
    listener = socket.create_server(("", 80)); at(2); ip("add")
    c = listener.accept()[0]; c.settimeout(60)
    try:
        while c.recv(9): c.send(b"pong")
    except OSError: pass
else:
    at(4); c = socket.create_connection((V, 80), 5)
    try:
        while time.monotonic() < 600: c.send(b"ping"); c.recv(9); time.sleep(0.1)
        print("the connection lasted for 600 s")
    except OSError as e: print(f"the healthy connection broke at {time.monotonic():.0f} s: {e}")
PY
printf '[[member]]\nname = "n"\ncount = 3\ncommand = ["python3", "/m.py", "{index}", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' "${CONTROL:-0}" > e.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "the episode itself did not pass"; exit 2; }
cat out/e/n2.stdout
grep -q lasted out/e/n2.stdout
