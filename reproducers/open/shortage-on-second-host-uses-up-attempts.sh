#!/bin/sh
# Known issue: A full disk on a spread cluster's second host is taken for the episode's own failure.
# Expects: a cluster that fails because its host ran out of disk uses none of its four attempts, unless it was alone on a host with disk left, and the
# host's work is halved until the episodes fit (docs/farm.md, "Shortages"; promises Q12, Q6 and B8).
# Each episode is spread over two hosts, and one member prints 30 MB. The small host has room for two or three of those at once.
# The trigger is that the member that prints is the second. CONTROL=1 has it first, on a farm that is otherwise the same.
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
    use(port()); controller(SERVERS[0])
    for name in "ab":
        os.mkdir(name); agent(name, "--cores", 16, under=["unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", f'mount -t tmpfs -o size=100m none {T}/{name} && exec "$@"', "sh"])
    hosts_up(2)
    members = ['name = "quiet"\ncommand = ["sleep", "1d"]\n', 'name = "loud"\nverdict = true\ncommand = ["sh", "-c", "for i in $(seq 30); do head -c 1000000 /dev/zero; sleep .03; done"]\n']
    write("e.toml", 'spread = 2\nwarp = "off"\n' + "".join("[[member]]\n" + m for m in members[::-1 if CONTROL else 1]))
    must("run", "e.toml", "--repeat", 12, "--batch", "b", "--detach")
    until(lambda: ok("GET", "batches/b")["state"] != "running", 100, "the batch")
    reports = [v["report"] for v in ok("GET", "batches/b/verdicts")]; lost = [r for r in reports if r["outcome"] != "pass"]; flaky = [r for r in reports if r["flaky"]]
    why = sorted({why for r in reports for why in r["retries"]})
    if not why: done(2, "harness: no host ran short")
    done(int(bool(lost or flaky)), f"of 12 episodes, {len(lost)} got cluster-failed and {len(flaky)} are marked flaky; attempts were lost to {why}")
run(main)
PYTHON
