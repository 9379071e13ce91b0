#!/bin/sh
# Known issue: A 2 s restart or drain of the only host with a program gives hundreds of queued episodes `cluster-failed`.
# Expects: a host that restarts costs a batch only time. An episode gets `cluster-failed` "only after 30 attempts, or 4 that no lost host
# explains", and one that a host cannot run "goes to another host" (docs/farm.md; promises B8, Q6 and Q13).
# Host `old` lacks the episode's program, and host `new` has it. The trigger is that `new`'s agent is down for 2 s. CONTROL=1 leaves it up.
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
    use(port()); controller(SERVERS[0]); program = os.path.realpath(shutil.which("tac")); write("empty", "")
    first, *_, last = sorted(os.sched_getaffinity(0)) * 2  # Agents on different cores count as different machines.
    agent("old", under=["taskset", "-c", first, "unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", f'mount --bind {T}/empty {program} && exec "$@"', "sh"])
    new = agent("new", under=["taskset", "-c", last]); hosts_up(2)
    write("e.toml", f'[[member]]\nname = "m"\ncommand = ["{program}", "/dev/null"]\nverdict = true\n')
    must("run", "e.toml", "--repeat", 1000, "--batch", "b", "--detach")
    until(lambda: ok("GET", "batches/b")["passed"] >= 10, 40, "ten passes")
    if not CONTROL: kill(new); time.sleep(2); agent("new", under=["taskset", "-c", last])
    b = until(lambda: (b := ok("GET", "batches/b"))["state"] != "running" and b, 60, "the batch")
    lost = [v["report"] for v in ok("GET", "batches/b/verdicts") if v["report"]["outcome"] != "pass"]
    if lost: done(1, f"{len(lost)} of 1000 episodes got {lost[-1]['outcome']}, the last after {lost[-1]['attempts']} attempt(s): {lost[-1]['reason'][:90]}")
    done(0, "all 1000 episodes passed")
run(main)
PYTHON
