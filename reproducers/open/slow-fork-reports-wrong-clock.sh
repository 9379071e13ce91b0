#!/bin/sh
# Known issue: A slow fork replies with a clock ahead of its copy's.
# Expects: a fork starts at exactly its source's clock, and the reply says so; no later status of the copy shows an earlier time (B1, B5, F1).
# Ordinary fault: the host stalls twice for 6 s while it copies a running cluster. That is too short to lose the host.
# The source's stop has a lease of 10.5 s, which runs out, so the source goes on. The copy's lease starts only when the copying
# ends, so it is committed. The reply is made from a status of the source that is read after that.
# A refusal of the fork is fine. CONTROL=1 leaves out the stalls.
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

def family(pid):
    found = [pid]
    for parent in found:
        try:
            for task in os.listdir(f"/proc/{parent}/task"): found += map(int, open(f"/proc/{parent}/task/{task}/children").read().split())
        except OSError: pass
    return found

def signal_all(pids, number):
    for pid in pids:
        try: os.kill(pid, number)
        except ProcessLookupError: pass

def attempt():
    open("e.toml", "w").write('''limit = "3000d"
[[member]]
name = "m"
memory = "2GiB"
command = ["python3", "-c", """
import mmap, time
shared = mmap.mmap(-1, 1 << 30)
for _ in range(1024): shared.write(b'x' * (1 << 20))
while True: time.sleep(1)
"""]
''')
    source = cli("start", "e.toml", "--until", "30s")
    api("POST", f"clusters/{source}/resume", {})
    agent, before = nodes["h0"], set(os.listdir("h0/work/clusters"))
    def stall():
        # The copy's folder shows that the copying has begun.
        give_up = time.time() + 20
        while set(os.listdir("h0/work/clusters")) == before and time.time() < give_up: time.sleep(.001)
        for _ in range(2):
            host = family(agent.pid)
            signal_all(host, signal.SIGSTOP); time.sleep(6); signal_all(host, signal.SIGCONT); time.sleep(.05)
    staller = threading.Thread(target=stall if not CONTROL else None); staller.start()
    try: [told] = api("POST", f"clusters/{source}/forks", {"count": 1, "paused": True})
    except RuntimeError as error: return (2 if CONTROL else 0), f"the fork was refused: {error}"
    finally: staller.join()
    found = api("GET", f"clusters/{told['id']}")
    words = f"the fork's reply put the paused copy at {told['clock_ns'] / 1e9} s after {told['warps']} warps, and its status at {found['clock_ns'] / 1e9} s after {found['warps']}"
    api("DELETE", f"clusters/{source}"); api("DELETE", f"clusters/{told['id']}")
    return int((told["clock_ns"], told["warps"]) != (found["clock_ns"], found["warps"])), words

def test():
    farm(1)
    for _ in range(3):
        code, words = attempt()
        if code: break
    return code, words

finish(test)
PY
