#!/bin/bash
# Known issue: Behind an Ingress or a load balancer, `exec` of a command that prints nothing for the proxy's idle time (60 s by default in nginx and in Amazon's ALB) is cut off with exit 3, since neither end ever pings the WebSocket.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has the command print a line each second.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import select, threading
from pathlib import Path
from nodes import *

IDLE_SECONDS = 30

def relay(near, address):
    """Like any proxy, it closes a connection on which nothing has moved for a while."""
    try:
        with near, socket.create_connection(address) as far:
            while ready := select.select([near, far], [], [], IDLE_SECONDS)[0]:
                if not (data := ready[0].recv(65536)):
                    return
                (far if ready[0] is near else near).sendall(data)
    except OSError:
        pass

def steps(farm):
    farm.env["HOME"] = farm.folder
    Path("e.toml").write_text('limit = "1h"\n[[member]]\nname = "m"\ncommand = ["sleep", "100000"]\n')
    farm.start()
    proxy, behind = socket.create_server(("127.0.0.1", 0)), ("127.0.0.1", int(farm.address.split(":")[1]))
    def accept():
        while True:
            threading.Thread(target=relay, args=(proxy.accept()[0], behind), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    farm.env["LOCKSTEP_SERVER"] = f"http://127.0.0.1:{proxy.getsockname()[1]}"
    cluster = farm.must("start", "e.toml", "--until", "1s")
    script = f"for i in $(seq {IDLE_SECONDS + 5}); do sleep 1; {'echo' if CONTROL else ':'}; done; echo finished"
    ran = farm.command("exec", cluster, "m", "--", "sh", "-c", script, seconds=90)
    done(int(ran.returncode != 0 or "finished" not in ran.stdout), f"`exec` exits with {ran.returncode}: {(ran.stderr.strip() or ran.stdout.strip())[-150:]}")

run(steps)
PY
