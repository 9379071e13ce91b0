#!/bin/sh
# Known issue: A member goes on sending from an address that it has deleted.
# Expects: a member that has given up a moved address no longer sends from it (promise N7, and B9: a verdict is one that
# separate Linux machines could give). On Linux, after `ip address del`, a socket that is bound to the address cannot route:
# UDP gets ENETUNREACH and TCP data never leaves. Failover scripts fence a demoted primary in just this way.
# CONTROL=1 has the old holder stay quiet after it has dropped the address.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, subprocess, sys, time
V = "10.0.0.100"
def at(t): time.sleep(max(0, t - time.monotonic()))
def ip(verb): subprocess.run(["ip", "address", verb, V + "/16", "dev", "eth0"], check=True)
if sys.argv[1] == "old":
    ip("add"); c = socket.create_server(("", 80)).accept()[0]; c.sendall(c.recv(9))
    u = socket.socket(type=socket.SOCK_DGRAM); u.bind((V, 90))
    at(2); ip("del"); at(4)
    if sys.argv[2] != "1":
        for send in (lambda: c.send(b"stale"), lambda: u.sendto(b"stale", ("10.0.0.3", 90))):
            try: send()
            except OSError: pass
    at(60)
elif sys.argv[1] == "new":
    at(3); ip("add"); at(60)
else:
    u = socket.socket(type=socket.SOCK_DGRAM); u.bind(("", 90)); u.settimeout(5)
    at(1); c = socket.create_connection((V, 80), 10); c.send(b"hi"); assert c.recv(9) == b"hi"
    for name, s in (("tcp", c), ("udp", u)):
        try: print(name, s.recv(9))
        except OSError as e: print(name, "nothing:", e)
PY
for m in old new client; do
    printf '[[member]]\nname = "%s"\ncommand = ["python3", "/m.py", "%s", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' $m $m "${CONTROL:-0}"
done > e.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "the episode itself did not pass"; exit 2; }
cat out/e/client.stdout
grep -q stale out/e/client.stdout || { echo "nothing came from the member that had dropped the address"; exit 0; }
echo "the client got data that the old holder sent from the address 2 s after deleting it, and 1 s after another member took it"; exit 1
