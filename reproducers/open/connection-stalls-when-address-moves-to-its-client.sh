#!/bin/sh
# Known issue: A connection stalls for 929 s when the address moves to its client.
# Expects: an address that is added to eth0 moves at once (promise N7), for connections that are open too. When the member that
# takes a failover address, or gives it up, itself has a connection to that address, Linux routes its next segment anew, to the
# new holder, and the program gets ECONNRESET at once and reconnects (B9). It must not hang until TCP gives up after 15 minutes.
# CONTROL=1 moves the address between two members that are not the client.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket, subprocess, sys, time
V, me, client = "10.0.0.100", sys.argv[1], sys.argv[2]
def at(t): time.sleep(max(0, t - time.monotonic()))
def ip(verb): subprocess.run(["ip", "address", verb, V + "/16", "dev", "eth0"], check=True)
listener = socket.create_server(("", 80))
if me == "0": ip("add")
at(1)
if me == client: c = socket.create_connection((V, 80), source_address=(f"10.0.0.{int(me) + 1}", 0))
at(2)
if me == "0": ip("del")
at(3)
if me == "1": ip("add")
at(4)
if me == client:
    try: c.send(b"request"); why = c.recv(9)
    except OSError as e: why = e
    print(round(time.monotonic() - 4), "s:", why)
at(2000)
PY
bad=; clients="0 1"; [ "$CONTROL" = 1 ] && clients=2
for client in $clients; do
    printf '[[member]]\nname = "n"\ncount = 3\ncommand = ["python3", "/m.py", "{index}", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' $client > e.toml
    XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 50s --out out || { echo "the episode itself did not pass"; exit 2; }
    read -r seconds rest < out/e/n$client.stdout || exit 2
    echo "the address moved from n0 to n1, and the client on n$client heard after $seconds $rest"
    [ "$seconds" -le 5 ] || bad=1
done
[ "$bad" ] || { echo "each client was reset at once"; exit 0; }
echo "a client on the old or the new holder hung for 15 minutes, where Linux resets it at once"; exit 1
