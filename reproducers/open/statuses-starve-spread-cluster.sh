#!/bin/sh
# Known issue: Eight callers who poll a spread cluster's status stop it.
# Expects: `pause`, `resume` and `fault` answer once in force, and reading a status changes nothing (C2, C4).
# Plain use: eight callers keep asking for the status of one spread cluster, and the agents are 5 ms from the controller.
# Each status stops the cluster for two round trips, a new stop goes before all requests that wait, and those wait until no stop is left.
# So while the statuses overlap, the cluster's time stands still and no `resume`, `pause` or `fault` is served.
# CONTROL=1 has the same callers read the list of clusters instead.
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

import queue, random
threading.excepthook = lambda _: None

def relay(source, sink):
    waiting = queue.Queue()
    def send():
        while (item := waiting.get())[1]:
            time.sleep(max(0, item[0] - time.time())); sink.sendall(item[1])
    threading.Thread(target=send, daemon=True).start()
    while True:
        try: data = source.recv(1 << 16)
        except OSError: data = b""
        waiting.put((time.time() + .005, data))
        if not data: return

def slow_link(listener):
    while True:
        ends = [listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))]
        for end in ends: end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for pair in (ends, ends[::-1]): threading.Thread(target=relay, args=pair, daemon=True).start()

def test():
    farm(0)
    listener = socket.create_server(("127.0.0.1", 0)); threading.Thread(target=slow_link, args=[listener], daemon=True).start()
    for name in ("h0", "h1"): node(name, "agent", "--name", name, "--listen", "127.0.0.1:0", "--server", f"http://127.0.0.1:{listener.getsockname()[1]}")
    api("GET", "hosts?up=2")
    open("e.toml", "w").write('spread = 2\n[[member]]\nname = "n"\ncount = 2\ncommand = ["python3", "-c", "import time\\nwhile True: time.sleep(.01)"]\n')
    path, done = "clusters/" + cli("start", "e.toml", "--until", "1s"), threading.Event()
    def watch():
        while not done.wait(random.random() / 100): api("GET", "clusters" if CONTROL else path)
    watchers = [threading.Thread(target=watch) for _ in range(8)]
    for watcher in watchers: watcher.start()
    time.sleep(.5); began = time.time()
    try: api("POST", path + "/resume", {"until_ns": 3 * 10**9}, timeout=20)
    except TimeoutError:
        status = api("GET", path)
        return 1, f"`resume --until 3s` had no answer in 20 s, and the cluster is {status['state']} at {status['clock_ns'] / 1e9} s"
    finally: done.set(); [watcher.join() for watcher in watchers]
    return 0, f"`resume --until 3s` took {time.time() - began:.2f} s"

finish(test)
PY
