#!/bin/sh
# Known issue: A leader that reaches only etcd keeps the lead, and fails healthy hosts' clusters.
# Expects: if the leader "is cut off, another takes over after about 4 s", and "clusters go on" (docs/farm.md; promise Q9).
# The trigger: for 20 s neither the agent nor the other controller can reach the leader, which still reaches etcd. CONTROL=1 cuts it off from etcd too.
exec python3 -B - <<'PYTHON'
import http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
BIN = os.path.abspath(shutil.which(os.environ["LOCKSTEP_BIN"])); CONTROL = os.environ.get("CONTROL") == "1"
T = tempfile.mkdtemp(); os.chdir(T); S = 10**9; started = []; SERVERS = []
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("LOCKSTEP_", "AWS_", "ETCD")) and not k.lower().endswith("_proxy")}
ENV.update(LOCKSTEP_TOKEN=os.urandom(16).hex(), XDG_CACHE_HOME=T + "/cache", TMPDIR=T)
class Done(Exception): pass
def done(code, text): raise Done(code, text)
def port():
    with socket.socket() as s: s.bind(("127.0.0.1", 0)); return s.getsockname()[1]
def url(p): return f"http://127.0.0.1:{p}"
def spawn(name, *argv, **k):
    with open(f"{T}/{name}.log", "ab") as log:
        started.append(subprocess.Popen(list(map(str, argv)), **dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV) | k))
    return started[-1]
def kill(p): p.kill(); p.wait()
def controller(p, *more): return spawn(f"c{p}", BIN, "controller", "--listen", f"127.0.0.1:{p}", "--data", f"{T}/c{p}", *more)
def agent(name, *more, under=()): return spawn(name, *under, BIN, "agent", "--name", name, "--listen", "127.0.0.1:0", "--data", f"{T}/{name}", *more)
def use(*ports): SERVERS[:] = ports; ENV["LOCKSTEP_SERVER"] = ",".join(map(url, ports))
def api(method, path, body=None, timeout=20, at=None):
    c = http.client.HTTPConnection("127.0.0.1", at or SERVERS[0], timeout=timeout)
    try:
        c.request(method, "/v1/" + path, body if body is None else json.dumps(body), {"Authorization": "Bearer " + ENV["LOCKSTEP_TOKEN"], "Content-Type": "application/json"})
        r = c.getresponse(); text = r.read()
        if "ndjson" in r.getheader("Content-Type", ""): return r.status, [json.loads(l) for l in text.splitlines() if l.strip()]
        return r.status, json.loads(text or "null")
    except (OSError, http.client.HTTPException) as e: return 0, repr(e)
    finally: c.close()
def cli(*argv, timeout=60):
    try: return subprocess.run([BIN, *map(str, argv)], env=ENV, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as e: return subprocess.CompletedProcess(argv, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())
def must(*argv, **k):
    r = cli(*argv, **k)
    return r.stdout.strip() if r.returncode == 0 else done(2, f"harness: {argv[0]} exited {r.returncode}: {r.stderr.strip()[-300:]}")
def until(test, seconds, what=None):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if got := test(): return got
        time.sleep(.1)
    return what and done(2, "harness: timed out waiting for " + what)
def ok(*a, **k): code, body = api(*a, **k); return body if code == 200 else None
def hosts_up(n, **k): until(lambda: sum(h["state"] == "up" for h in ok("GET", "hosts", **k) or []) >= n, 40, "the hosts")
def write(name, text): open(name, "w").write(text)
def run(main):
    signal.signal(signal.SIGTERM, lambda *_: done(2, "harness: stopped"))
    try: main()
    except Done as e: code, text = e.args
    except BaseException: traceback.print_exc(); code, text = 2, "harness: it broke"
    for p in reversed(started): kill(p)
    if os.environ.get("KEEP"): print("kept", T)
    else: subprocess.run(["rm", "-rf", T])
    print(text, flush=True); os._exit(code)
def start_etcd():
    client, peer = url(port()), url(port())
    p = spawn("etcd", "etcd", "--data-dir", T + "/etcd", "--listen-client-urls", client, "--advertise-client-urls", client,
              "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default=" + peer)
    return p, client
class Link:
    """A TCP relay. While it is cut, its connections are closed and new ones are refused."""
    def __init__(s, to):
        s.to, s.cut, s.open, s.listener = to, False, [], socket.create_server(("127.0.0.1", 0)); s.port = s.listener.getsockname()[1]
        threading.Thread(target=s.accept, daemon=True).start()
    def accept(s):
        while True:
            a = s.listener.accept()[0]
            try:
                if s.cut: raise OSError
                b = socket.create_connection(("127.0.0.1", s.to)); s.open += [a, b]
                for x, y in (a, b), (b, a): x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1); threading.Thread(target=s.copy, args=(x, y), daemon=True).start()
            except OSError: a.close()
    def copy(s, a, b):
        try:
            while data := a.recv(65536): b.sendall(data)
        except OSError: pass
        s.close(a, b)
    def close(s, *sockets):
        for x in sockets:
            try: x.shutdown(socket.SHUT_RDWR)
            except OSError: pass
    def set(s, cut): s.cut = cut; cut and s.close(*s.open)

def main():
    _, etcd = start_etcd(); first, second = port(), port(); to_etcd, to_first = Link(int(etcd.split(":")[-1])), Link(first)
    objects = "--objects", T + "/objects"; use(first)
    controller(first, "--etcd", url(to_etcd.port), "--advertise", url(to_first.port), *objects); until(lambda: ok("GET", "ping"), 30, "a leader")
    controller(second, "--etcd", etcd, *objects)
    agent("a", "--server", f"{url(to_first.port)},{url(second)}"); use(second); hosts_up(1)
    write("e.toml", '[[member]]\nname = "m"\ncommand = ["sleep", "1d"]\n'); id = must("start", "e.toml", "--until", "10s")
    to_etcd.set(CONTROL); to_first.set(True); took_over = until(lambda: ok("GET", "ping") is True, 20)
    to_etcd.set(False); to_first.set(False); hosts_up(1); state = ok("GET", f"clusters/{id}")["state"]
    done(int(not took_over or state != "paused"), f"the other controller {'took over' if took_over else 'did not take over in 20 s'}, and the cluster is {state}")
run(main)
PYTHON
