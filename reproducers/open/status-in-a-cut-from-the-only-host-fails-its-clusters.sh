#!/bin/bash
# Known issue: If a farm's only host is cut off for over 10 s, and somebody asks for a cluster's `status` meanwhile, that cluster fails though the host comes back with it.
# The agent reaches the controller through a relay, which stalls. CONTROL=1 has the same cut, and no `status`.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import contextlib, threading
from pathlib import Path
from nodes import *

def steps(farm):
    relay, flows = socket.create_server(("127.0.0.1", 0)), threading.Event()
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536), flows.wait())[0]:
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
    def serve():
        while True:
            near, far = relay.accept()[0], socket.create_connection(farm.address.split(":"))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()
    def host_is(state):
        until(lambda: [host["state"] for host in farm.get("hosts") or []] == [state], 60, f"the host to be {state}")

    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    until(lambda: farm.get("hosts") is not None, 40, "the controller")
    flows.set()
    threading.Thread(target=serve, daemon=True).start()
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--server", f"http://127.0.0.1:{relay.getsockname()[1]}")
    host_is("up")
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sleep", "100"]\nverdict = true\n')
    cluster = farm.must("start", "e.toml", "--until", "5s")
    flows.clear()
    host_is("lost")
    if not CONTROL:
        farm.command("status", cluster, seconds=10)
    time.sleep(3)
    flows.set()
    host_is("up")
    ran = farm.command("resume", cluster, "--until", "10s")
    done(int(ran.returncode != 0), f"after the cut, `resume` exited with {ran.returncode}: {ran.stderr}")

run(steps)
PY
