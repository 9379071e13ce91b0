#!/bin/sh
# Known issue: A fork that fails in a stall of etcd keeps some live copies.
# Expects: a fork is all or none, and if "a controller dies midway, the copies are removed" (docs/fork.md; promise F4).
# The trigger: etcd stalls for 7 s just before a fork of 150 copies, so the leader loses its term and the caller gets an error. CONTROL=1 leaves etcd alone.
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

def main():
    store, etcd = start_etcd(); use(port()); controller(SERVERS[0], "--etcd", etcd, "--objects", T + "/objects"); agent("a"); hosts_up(1)
    write("e.toml", '[[member]]\nname = "m"\ncommand = ["sleep", "1d"]\n'); count = int(os.environ.get("COUNT", 150))
    id = must("start", "e.toml", "--until", "10s")
    for _ in range(5):
        ok("GET", "clusters")
        if not CONTROL: store.send_signal(signal.SIGSTOP); threading.Timer(7, store.send_signal, [signal.SIGCONT]).start()
        code, _ = api("POST", f"clusters/{id}/forks", dict(count=count, paused=True), timeout=60)
        time.sleep(0 if CONTROL else 6); hosts_up(1); time.sleep(2)
        copies = lambda: [c for c in ok("GET", "clusters") if c["source"] == id]
        if code == 200: done(int(len(copies()) != count), f"the fork succeeded, with {len(copies())} of {count} copies")
        if not until(lambda: len(copies()) in (0, count), 20):
            states = [c["state"] for c in copies()]
            done(1, f"the fork of {count} got {code}, and {len(states)} copies stay, { {s: states.count(s) for s in set(states)} }")
        for c in copies(): api("DELETE", f"clusters/{c['id']}")
    done(0, "five forks failed, and each left all of its copies or none")
run(main)
PYTHON
