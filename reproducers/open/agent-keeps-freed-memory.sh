#!/bin/sh
# Known issue: An idle agent keeps over 100 MiB that it has freed. It showed in 3 runs of 4.
# Expects: once all work is removed, an agent's memory is back within 64 MiB of what it was, which is the project's own `no_leak` rule (promise Q18).
# The trigger is plain use: `lockstep warps` is read for clusters with some 600,000 warps, which are then removed. CONTROL=1 does not read them.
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

def memory(p): return sum(int(l.split()[1]) for l in open(f"/proc/{p.pid}/status") if l.startswith(("RssAnon", "RssShmem"))) >> 10
def main():
    use(port()); controller(SERVERS[0]); a = agent("a"); hosts_up(1); before = memory(a)
    write("e.toml", 'limit = "100h"\n[[member]]\nname = "m"\ncommand = ["python3", "-c", "import time\\nwhile True: time.sleep(.01)"]\n')
    ids = [must("start", "e.toml", "--until", f"{s}s") for s in (6000, 9000)]
    for _ in range(0 if CONTROL else 3):
        for id in ids:
            for p in [spawn("warps", BIN, "warps", id, stdout=subprocess.DEVNULL) for _ in range(4)]: p.wait()
    must("rm", *ids); must("drain", "a")
    until(lambda: memory(a) - before <= 64, 65)
    done(int(memory(a) - before > 64), f"the idle agent had {before} MiB, and has {memory(a)} MiB after all its clusters were removed")
run(main)
PYTHON
