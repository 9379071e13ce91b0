#!/bin/sh
# Known issue: A failed cluster's warp log silently lacks warps whose effects were seen.
# Expects: every warp is logged before its effects are seen, and `warps ID` prints them (B3, T1, T7). So for a failed cluster
# whose surviving host has handed in its output and its whole log, `warps` covers the lines that `logs` shows.
# Ordinary fault: one agent of three is killed. Each survivor hands in its warp log, and the controller serves the one with the
# lowest number, even if that host had nothing to do and was up to 1,024 warps behind.
# CONTROL=1 puts the member that has the timers first, so that the lowest-numbered survivor has them all.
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
    farm(3)
    idle = 'command = ["sleep", "infinity"]'
    ticker = '''command = ["python3", "-uc", "import time\\nwhile True: time.sleep(1); print('tick')"]'''
    members = [("ticker", ticker), ("idle", idle)][::1 if CONTROL else -1] + [("victim", idle)]
    open("e.toml", "w").write('limit = "3000d"\nspread = 3\n' + "".join(f'[[member]]\nname = "{name}"\n{command}\n' for name, command in members))
    for _ in range(3):
        cluster = cli("start", "e.toml", "--until", "5s")
        victim = api("GET", f"clusters/{cluster}")["members"]["victim"]["host"]
        api("POST", f"clusters/{cluster}/resume", {}); time.sleep(.3)
        nodes[victim].kill(); nodes[victim].wait()
        node(victim, "agent", "--name", victim, "--listen", "127.0.0.1:0")
        status = api("GET", f"clusters/{cluster}/wait")
        if status["state"] != "failed": return 2, "the cluster did not fail"
        last = json.loads(cli("warps", cluster).splitlines()[-1])
        times = [json.loads(line)["at_ns"] for line in cli("--json", "logs", cluster, "ticker").splitlines()]
        beyond = sum(at_ns > last["to_ns"] + 5e8 for at_ns in times)
        if beyond:
            return 1, (f"the report counts {status['warps']} warps and `logs` goes on to {times[-1] / 1e9:.0f} s, but `warps` ends with number "
                       f"{last['seq']} at {last['to_ns'] / 1e9:.0f} s: {beyond} lines follow warps that it does not have")
        api("GET", "hosts?up=3")
    return 0, "in 3 failed clusters the warp log covered all the output"

finish(test)
PY
