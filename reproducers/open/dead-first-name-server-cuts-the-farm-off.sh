#!/bin/bash
# Known issue: While the first of a machine's name servers is down, so that each lookup takes the resolver's usual 5 s, no command and no agent can connect to a controller by its name, however long it tries.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has both name servers answer.
unshare --net --mount true || { echo "harness: it needs root"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare --net --mount sh -c 'ip link set lo up && exec python3 -B -' <<'PY'
import threading
from pathlib import Path
from nodes import *

first_is_down = False

def name_server(address, is_first):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, asker = server.recvfrom(512)
        end = query.index(0, 12) + 5
        is_a = query[end - 4 : end - 2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * is_a
        if not (is_first and first_is_down):
            server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([is_a]) + b"\0\0\0\0" + query[12:end] + answer, asker)

def steps(farm):
    global first_is_down
    for address in "127.0.0.2", "127.0.0.3":
        threading.Thread(target=name_server, args=(address, address.endswith("2")), daemon=True).start()
    Path("resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
    port = farm.address.split(":")[1]
    farm.env |= {"HOME": farm.folder, "LOCKSTEP_SERVER": f"https://controller.test:{port}"}
    direct = ["--server", f"https://127.0.0.1:{port}"]
    farm.spawn("controller", "--listen", f"0.0.0.0:{port}", "--data", "controller")
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a")
    until(lambda: " up " in farm.command("hosts").stdout, 30, "the host")
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 200000 /dev/urandom"]\nverdict = true\n')
    first_is_down = not CONTROL
    time.sleep(0 if CONTROL else 25)
    curl = subprocess.run(["curl", "-skf", "--max-time", "30", f"https://controller.test:{port}/healthz"], env=farm.env, capture_output=True)
    if curl.returncode:
        done(2, "harness: curl cannot connect either")
    by_name, by_address = farm.command("hosts"), farm.command("run", "e.toml", *direct, seconds=45)
    saw = f"curl connects, `hosts` exits with {by_name.returncode} ({by_name.stderr.strip()[:110]}), and a `run` that names the address exits with {by_address.returncode}"
    done(int(bool(by_name.returncode or by_address.returncode)), saw)

run(steps)
PY
