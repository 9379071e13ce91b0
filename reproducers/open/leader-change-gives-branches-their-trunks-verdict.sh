#!/bin/sh
# Known issue: One change of leader, or a restore, gives branches their trunk's verdict in place of their own.
# Expects: a change of leader never changes a verdict (promises B8, Q9 and V10). Only a branch whose fork the trunk does not live to see gets
# the trunk's verdict (docs/farm.md, "Branches").
# Branches b1 to b5 fork in the first second and each must fail, since its fault kills the verdict member. Branch `late` would fork after the
# episode has ended. The trigger: the controller restarts while the trunk runs ahead to that last fork. CONTROL=1 leaves it up.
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
    use(port()); c = controller(SERVERS[0]); first, *_, last = sorted(os.sched_getaffinity(0)) * 2  # Agents on different cores count as different machines.
    agent("a", under=["taskset", "-c", first]); agent("b", under=["taskset", "-c", last]); hosts_up(2)
    branch = lambda name, at: f'[[branch]]\nname = "{name}"\nfault = [{{ at = "{at}ms", heal = true }}, {{ at = "{at + 1000}ms", kill = "m" }}]\n'
    write("e.toml", '[[member]]\nname = "m"\nverdict = true\ncommand = ["python3", "-c", "import time\\nwhile time.monotonic() < 6: pass"]\n'
          + "".join(branch(f"b{n}", 100 * n) for n in range(1, 6)) + branch("late", 60_000))
    must("run", "e.toml", "--batch", "b", "--detach")
    until(lambda: any(x["source"] is None and x["clock_ns"] > S for x in ok("GET", "clusters")) and ok("GET", "batches/b")["queued"] > 1, 40, "the trunk to run ahead")
    if not CONTROL: kill(c); controller(SERVERS[0])
    until(lambda: (ok("GET", "batches/b") or {}).get("state") == "finished", 90, "the batch")
    reports = {v["report"]["name"]: v["report"] for v in ok("GET", "batches/b/verdicts")}
    wrong = sorted(name for name, r in reports.items() if name != "e.late" and r["outcome"] != "fail")
    if wrong: r = reports[wrong[0]]; done(1, f"{wrong} fork before 1 s and must fail, and got {r['outcome']} at {r['cluster_seconds']:.1f} s: {r['reason']}")
    done(0, "all five early branches failed, as they must")
run(main)
PYTHON
