#!/bin/bash
# `lockstep token revoke` must go on under the next leader if the leader fails while it has the request.
# CONTROL=1 meets the same fault with `lockstep teams red --weight 2`.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import threading
from nodes import *

def steps(farm):
    words = "controller", "--listen", farm.address, "--data", "controller"
    leader = farm.spawn(*words)
    until(lambda: farm.get("teams"), 60, "the leader")
    token = farm.must("token", "create", "--team", "red")
    server, has_failed = socket.create_server(("127.0.0.1", 0)), threading.Event()
    def carry(source, to):
        try:
            while data := source.recv(1 << 16):
                if data.startswith((b"DELETE", b"PUT")) and not has_failed.is_set():
                    has_failed.set(); leader.kill(); leader.wait(); farm.spawn(*words)
                to.sendall(data)
        except OSError: pass
        try: to.shutdown(socket.SHUT_RDWR)
        except OSError: pass
    def serve():
        "A plain relay, which only chooses the moment of the kill."
        for _ in range(2000):
            near = server.accept()[0]
            try: far = socket.create_connection(farm.address.split(":"))
            except OSError: near.close(); continue
            for ends in (near, far), (far, near): threading.Thread(target=carry, args=ends, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    command, began = ("teams", "red", "--weight", "2") if CONTROL else ("token", "revoke", token), time.monotonic()
    ran = farm.command(*command, "--server", f"http://127.0.0.1:{server.getsockname()[1]}")
    took = time.monotonic() - began
    if not has_failed.is_set(): done(2, f"harness: {ran.stderr}")
    until(lambda: farm.get("teams"), 60, "the next leader")
    works = farm.command("batches", "--token", token).returncode == 0
    done(int(ran.returncode != 0), f"`{command[0]} {command[1]}` exited with {ran.returncode} after {took:.1f} s; the token works: {works}")

run(steps)
PY
