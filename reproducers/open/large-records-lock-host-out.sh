#!/bin/sh
# Known issue: Once its ended records pass 64 MiB, a host cannot join again.
# Expects: after a controller restarts, its agents join it again, and a search goes on (promises Q9, Q10 and S8).
# The episode declares 5,000 long assertions, which is within the stated limits. The trigger: the controller is down for 4 s, in which the
# running branches end. CONTROL=1 leaves the controller up.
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

def main():
    use(port()); c = controller(SERVERS[0]); agent("a", "--cores", 16); hosts_up(1)
    write("m.py", '''import json, os, time
with open(os.environ["ANTITHESIS_SDK_LOCAL_OUTPUT"], "a") as f:
    for i in range(5000): print(json.dumps({"antithesis_assert": dict(assert_type="sometimes", message=f"{i} " + "m" * 900, hit=True, must_hit=True, condition=True, location=dict(file="f" * 900, begin_line=1))}), file=f)
time.sleep(3)
''')
    write("e.toml", 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["python3", "/m.py"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n[[member]]\nname = "n"\ncommand = ["sleep", "1d"]\n'
                    '[[sweep]]\nactions = ["freeze"]\ngap = ["200ms", "500ms"]\nlasting = ["100ms", "200ms"]\nfaults = 1\n')
    must("search", "e.toml", "--for", "10m", "--jobs", 12, "--batch", "b", "--detach")
    until(lambda: sum(x["state"] == "running" and bool(x["source"]) for x in ok("GET", "clusters")) >= 9, 40, "nine branches at once")
    if not CONTROL: kill(c); time.sleep(4); controller(SERVERS[0])
    time.sleep(2); state = lambda: (ok("GET", "hosts") or [{}])[0].get("state")
    if until(lambda: state() == "up", 45): done(0, "the host is up")
    done(1, f"the host is still {state()} 45 s after the controller came back; its agent says: {open('a.log').read().splitlines()[-1][28:200]}")
run(main)
PYTHON
