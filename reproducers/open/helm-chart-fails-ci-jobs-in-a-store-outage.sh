#!/bin/bash
# Known issue: With the Helm chart, an outage of the object store makes every controller unready, so the clients' Service has no endpoint, and behind an Ingress a `run` whose batch was accepted exits with 3 after a minute instead of waiting for the store.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has the Ingress ignore readiness.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import re, select, threading
from pathlib import Path
from nodes import *

chart = Path(os.environ["LOCKSTEP_TREE"], "packaging/helm/lockstep/templates/controller.yaml").read_text()
service = next(part for part in chart.split("\n---") if "kind: Service\n" in part and "clusterIP: None" not in part)
probe = re.search(r"readinessProbe:\s+httpGet: \{ path: ([^,]+),", chart)
HEEDS_PROBE = probe and "publishNotReadyAddresses: true" not in service and not CONTROL
failures = 0

def keep_probing(address):
    global failures
    while HEEDS_PROBE:
        time.sleep(10)
        try:
            connection = http.client.HTTPConnection(address, timeout=1)
            connection.request("GET", probe[1])
            failures = 0 if connection.getresponse().status < 400 else failures + 1
        except OSError:
            failures += 1

def relay(near, address):
    """An Ingress chooses a ready endpoint for each request."""
    try:
        with near, socket.create_connection(address) as far:
            while data := (ready := select.select([near, far], [], [])[0][0]).recv(65536):
                if ready is near and failures >= 3:
                    return near.sendall(b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                (far if ready is near else near).sendall(data)
    except OSError:
        pass

def steps(farm):
    farm.env["HOME"] = farm.folder
    Path("e.toml").write_text('warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "5"]\nverdict = true\n')
    farm.start("--objects", "objects")
    listener, behind = socket.create_server(("127.0.0.1", 0)), ("127.0.0.1", int(farm.address.split(":")[1]))
    def accept():
        while near := listener.accept()[0]:
            threading.Thread(target=relay, args=(near, behind), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    threading.Thread(target=keep_probing, args=(farm.address,), daemon=True).start()
    farm.env["LOCKSTEP_SERVER"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
    job = farm.spawn("run", "e.toml", "--batch", "b")
    until(lambda: (farm.get("batches/b") or {}).get("running"), 20, "the batch")
    os.rename("objects", "away")
    began = time.monotonic()
    until(lambda: job.poll() is not None, 135)
    os.rename("away", "objects")
    ended = time.monotonic() - began
    until(lambda: job.poll() is not None, 60, "the end of the run")
    done(int(job.poll() != 0), f"`run` exits with {job.poll()}, with the store away for {ended:.0f} s")

run(steps)
PY
