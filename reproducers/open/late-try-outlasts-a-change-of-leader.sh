#!/bin/bash
# Known issue: A first try that arrives after a change of leader is obeyed, so it brings back a deleted batch or undoes a later `resume` or `drain --undo`.
# CONTROL=1 does not restart the controller.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "50m"]\n' > e.toml
printf '[[member]]\nname = "m"\nverdict = true\ncommand = ["true"]\n' > b.toml
XDG_CACHE_HOME=$T/cache LOCKSTEP_BIN=$LOCKSTEP_BIN python3 -B - <<'END'
import contextlib, json, os, re, secrets, socket, subprocess, sys, threading, time, traceback
with socket.create_server(("127.0.0.1", 0)) as s: port = s.getsockname()[1]
os.environ.update(LOCKSTEP_SERVER=f"http://127.0.0.1:{port}", LOCKSTEP_TOKEN=secrets.token_hex(16))
nodes, BIN, proxy, kept = [], os.environ["LOCKSTEP_BIN"], socket.create_server(("127.0.0.1", 0)), {}
def node(*args):
    nodes.append(subprocess.Popen([BIN, *args], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)); return nodes[-1]
controller = lambda: node("controller", "--listen", f"127.0.0.1:{port}", "--data", "c")
def cli(*args, check=True):
    env = os.environ | {"LOCKSTEP_SERVER": ",".join(f"http://{host}:{proxy.getsockname()[1]}" for host in ("127.0.0.1", "localhost"))}
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True, timeout=40, check=check)
def pump(source, to, watch):
    """Keeps the first of each of these requests, and cuts its connection."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if watch and (m := re.match(rb"POST \S+/(pause) |PUT /v1/(batches)/\S+ |PUT \S+/(drain) ", data)) and m[m.lastindex] not in kept:
                source.settimeout(0.3)
                with contextlib.suppress(TimeoutError):
                    while more := source.recv(1 << 20): data += more
                kept[m[m.lastindex]] = data; break
            to.sendall(data)
    for each in (source, to):
        with contextlib.suppress(OSError): each.shutdown(2)
def serve():
    while True:
        caller = proxy.accept()[0]
        try: farm = socket.create_connection(("127.0.0.1", port))
        except OSError: caller.close(); continue
        for args in ((caller, farm, True), (farm, caller, False)): threading.Thread(target=pump, args=args, daemon=True).start()
def await_host():
    for _ in range(200):
        if "up" in cli("hosts", check=False).stdout.split(): return
        time.sleep(0.1)
    raise RuntimeError("no host")
def look(id):
    return json.loads(cli("--json", "status", id).stdout)["state"], "drain" in cli("hosts").stdout, get("batches/gone")
def get(path):
    with socket.create_connection(("127.0.0.1", port), 10) as s:
        s.sendall(f"GET /v1/{path} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {os.environ['LOCKSTEP_TOKEN']}\r\n\r\n".encode()); return int(s.recv(99).split()[1])
try:
    threading.Thread(target=serve, daemon=True).start()
    first = controller(); node("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a"); await_host()
    id = cli("start", "e.toml").stdout.strip()
    cli("pause", id); cli("resume", id)
    cli("run", "b.toml", "--batch", "gone", "--detach"); cli("cancel", "gone", "--delete")
    cli("drain", "a")
    cli("drain", "a", "--undo")
    if not os.environ.get("CONTROL"): first.kill(); first.wait(); controller(); await_host()
    before = look(id); assert before == ("running", False, 404) and len(kept) == 3, (before, list(kept))
    for name, request in kept.items():
        with socket.create_connection(("127.0.0.1", port), 10) as s: s.sendall(request); print("late", name.decode(), s.recv(99).split()[1].decode())
    after = look(id); print("the cluster's state, whether the host drains, and the deleted batch:", before, "and then", after)
    code = int(after != before)
except Exception as error:
    traceback.print_exc(); print(getattr(error, "stderr", "")); code = 2
finally:
    for each in nodes: each.kill(); each.wait()
sys.exit(code)
END
