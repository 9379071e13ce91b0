#!/bin/sh
# Known issue: A reader that pauses for 8 s cuts `exec` and `logs`, and `forward` ends as if it were whole.
# Expects: `exec` passes on all of a command's output and its exit code, `forward` passes on all bytes, and `logs` prints every line,
# however slowly the caller reads, as with `| less`. docs/fork.md: "a slow reader slows the writer" (promises C7, C8 and V15).
# The trigger is a reader that stops for 15 s on a healthy farm. CONTROL=1 stops for 1 s.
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

PAUSE, SIZE, LINES = 1 if CONTROL else 15, 60_000_000, 400_000
def main():
    use(port()); controller(SERVERS[0]); agent("a"); hosts_up(1)
    write("e.toml", f'''[[member]]\nname = "m"\ncommand = ["python3", "-c", """
import socket
for i in range({LINES}): print(i, 'x' * 80)
print(end='', flush=True)
s = socket.create_server(('', 7))
while True: c = s.accept()[0]; c.sendall(bytes({SIZE})); c.close()
"""]\n''')
    ids = [must("start", "e.toml", "--until", "30s") for _ in range(3)]; found = {}
    def command(name, count, wanted, *argv):
        p = spawn(name, BIN, *argv, stdout=subprocess.PIPE); first = p.stdout.read(1); time.sleep(PAUSE); got = count(first + p.stdout.read())
        found[name] = (p.wait(), got) != (0, wanted) and f"{name} gave {got} of {wanted} and exited {p.wait()} ({open(name + '.log').read().strip()[-120:]})"
    def forward():
        host, at = spawn("forward", BIN, "forward", ids[2], "m:7", stdout=subprocess.PIPE).stdout.readline().split()[-1].decode().split(":")
        c = socket.create_connection((host, int(at))); got, how = len(c.recv(1)), "a clean end of file"; time.sleep(PAUSE)
        try:
            while data := c.recv(1 << 20): got += len(data)
        except OSError as e: how = repr(e)
        found["forward"] = got != SIZE and f"forward gave {got} of {SIZE}, then {how}"
    jobs = [threading.Thread(target=f, daemon=True) for f in (forward,
        lambda: command("exec", len, SIZE, "exec", ids[0], "m", "--", "head", "-c", SIZE, "/dev/zero"),
        lambda: command("logs", lambda b: b.count(b"\n"), LINES, "logs", ids[1]))]
    for j in jobs: j.start()
    until(lambda: not any(j.is_alive() for j in jobs), 90)
    if len(found) < 3: done(2, f"harness: only {list(found)} ended")
    if any(found.values()): done(1, f"after the reader stopped for {PAUSE} s: " + "; ".join(filter(None, found.values())))
    done(0, "exec, forward and logs gave everything")
run(main)
PYTHON
