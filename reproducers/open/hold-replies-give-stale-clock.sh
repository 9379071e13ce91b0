#!/bin/sh
# Known issue: A spread cluster's hold replies are seconds behind its clock.
# Expects: clocks only move forward, also in what callers are told; a hold's reply has the time at which it was granted, and its release
# the time at which it ended (B1, C6; "a release that succeeds shows that no warp happened between the two readings").
# Plain use: a spread cluster whose first host has nothing to do runs under a hold. Holds are answered by that host alone, from its own
# reading, which stands still while the others go on. So the replies are seconds behind the clock that its record has already given.
# CONTROL=1 keeps the cluster on one host.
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
    open("e.toml", "w").write(f'''spread = {1 if CONTROL else 2}
limit = "3000d"
[[member]]
name = "idle"
command = ["sleep", "infinity"]
[[member]]
name = "ticker"
command = ["python3", "-uc", "import time\\nwhile True: time.sleep(.1); print('tick')"]
''')
    cluster = cli("start", "e.toml", "--until", "1s"); path = f"clusters/{cluster}"
    api("POST", path + "/resume", {}); time.sleep(.05)
    first = api("POST", path + "/holds", {"lease_ms": 60000}); time.sleep(4)
    seen_ns = api("GET", path + "/record")["clock_ns"]
    second = api("POST", path + "/holds", {"lease_ms": 60000})
    released = api("DELETE", f"{path}/holds/{first['id']}")
    words = f"after its record gave a clock of {seen_ns / 1e9:.3f} s, a new hold was granted at {second['clock_ns'] / 1e9:.3f} s and the first released at {released['clock_ns'] / 1e9:.3f} s"
    return int(min(second["clock_ns"], released["clock_ns"]) < seen_ns), words

finish(test)
PY
