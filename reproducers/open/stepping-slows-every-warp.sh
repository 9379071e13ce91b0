#!/bin/sh
# Known issue: Each `resume --until` leaks a stop, until pauses pass 1 ms.
# Expects: each pause stays under 1 ms at p99 (B6), and nothing leaks (Q18), however often a caller has stepped the cluster.
# Plain use: a spread cluster is stepped with `resume --until` 20,000 times, as Python's `advance` and `wait_for_log` do.
# Each step books one more stop at the episode's limit, and none is ever taken out. They all travel with the token, so each warp
# between hosts gets slower with every step that was ever made. It compares the time of a warp before the steps and after them.
# CONTROL=1 asks for as many statuses instead.
exec python3 - <<'PY'
import http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time
BIN = os.path.realpath(shutil.which(os.environ["LOCKSTEP_BIN"]))
CONTROL = os.environ.get("CONTROL") == "1"
work, nodes = tempfile.mkdtemp(), {}
os.chdir(work)
with socket.socket() as probe:
    probe.bind(("127.0.0.1", 0)); PORT = probe.getsockname()[1]
os.environ.update(LOCKSTEP_TOKEN=os.urandom(16).hex(), LOCKSTEP_SERVER=f"http://127.0.0.1:{PORT}", XDG_CACHE_HOME=work + "/cache", NO_PROXY="127.0.0.1")

def api(method, path, body=None, timeout=60):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=timeout)
    link.request(method, "/v1/" + path, body if body is None else json.dumps(body),
                 {"Authorization": "Bearer " + os.environ["LOCKSTEP_TOKEN"], "Content-Type": "application/json"})
    reply = link.getresponse(); text = reply.read()
    if reply.status >= 300: raise RuntimeError(f"{reply.status} {text.decode()}")
    return json.loads(text) if text else None

def cli(*words, timeout=60):
    return subprocess.run([BIN, *words], capture_output=True, text=True, timeout=timeout, check=True).stdout.strip()

def node(name, *words):
    nodes[name] = subprocess.Popen([BIN, *words, "--data", name], stderr=open(name + ".log", "a"))

def farm(hosts):
    node("controller", "controller", "--listen", f"127.0.0.1:{PORT}")
    for nth in range(hosts): node(f"h{nth}", "agent", "--name", f"h{nth}", "--listen", "127.0.0.1:0")
    for _ in range(100):
        try: return api("GET", f"hosts?up={hosts}", timeout=20)
        except (OSError, RuntimeError): time.sleep(.1)
    raise RuntimeError("the farm did not come up")

def finish(test):
    try: code, words = test()
    except Exception as error: code, words = 2, f"the harness failed: {error!r} {getattr(error, 'stderr', '')}"
    for process in nodes.values(): process.kill(); process.wait()
    os.chdir("/"); shutil.rmtree(work, ignore_errors=True)
    print(words); sys.exit(code)

def test():
    farm(2)
    open("e.toml", "w").write('''limit = "100h"
spread = 2
[[member]]
name = "n"
count = 2
command = ["python3", "-c", """
import time
time.sleep(0.005 * {index} - time.monotonic() % 0.01 + 0.01)
while True: time.sleep(0.01)
"""]
''')
    path = "clusters/" + cli("start", "e.toml", "--until", "1s")
    def step(by_ns):
        now = api("GET", path); began = time.time()
        then = api("POST", path + "/resume", {"until_ns": now["clock_ns"] + by_ns})
        return (time.time() - began) / max(1, then["warps"] - now["warps"]) * 1e6
    before_us = min(step(5 * 10**9) for _ in range(3))
    clock_ns = api("GET", path)["clock_ns"]
    for nth in range(1, 20001):
        api("GET", path) if CONTROL else api("POST", path + "/resume", {"until_ns": clock_ns + nth * 1000})
    after_us = min(step(5 * 10**9) for _ in range(3))
    return int(after_us > 5 * before_us), f"a warp took {before_us:.0f} us of real time before 20,000 {'statuses' if CONTROL else 'steps'}, and {after_us:.0f} us after them"

finish(test)
PY
