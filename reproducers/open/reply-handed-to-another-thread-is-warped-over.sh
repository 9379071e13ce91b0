#!/bin/bash
# Known issue: With a protocol other than HTTP/1 and Redis's, a warp on the way to an `--until` passes over a reply through `forward` if the reading thread writes a part and leaves the rest to another thread.
# Expects: no warp cuts across an outside client's request. CONTROL=1 has the reading thread write both parts.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

EPISODE = f'''
[[member]]
name = "server"
command = ["python3", "-c", """
import socket, threading
client = socket.create_server(('', 80)).accept()[0]
client.recv(99)
client.sendall(b'half')
threading.Timer(60, client.sendall, [b' and the rest']).{"run" if CONTROL else "start"}()
client.recv(99)"""]
'''

def steps(farm):
    Path("e.toml").write_text(EPISODE)
    farm.start()
    cluster = farm.must("start", "e.toml", "--until", "10s")
    forward = subprocess.Popen([BINARY, "forward", cluster, "server:80"], stdout=subprocess.PIPE, env=farm.env)
    farm.started.append(forward)
    client = socket.create_connection(forward.stdout.readline().decode().strip().split(":"), 60)
    client.sendall(b"request")
    assert client.recv(4) == b"half"
    farm.must("resume", cluster, "--until", "25s")
    warps = [line for line in farm.must("warps", cluster).splitlines() if json.loads(line)["to_ns"] > 11e9]
    done(int(bool(warps)), f"warps in the middle of the reply: {warps}")

run(steps)
PY
