#!/bin/sh
# Known issue: A full disk at a cluster's first block of warps panics the agent's thread. It showed in 7 runs of 8.
# Expects: when a host's disk fills, warps are declined and counted under `log`, and the cluster goes on at the stock rate; only one
# that cannot write its output or results fails (T5, T6; docs/farm.md "A host's disk fills").
# Ordinary fault: the agent's disk is full for a while. The cluster prints nothing, and has made fewer than 512 warps by then.
# Room for the log is first reserved after its 512th warp, so the first block finds none. The agent's thread then panics, and the cluster fails.
# It runs in a mount namespace of its own. CONTROL=1 lets the cluster make 2,000 warps before the disk fills.
[ -n "$IN_OWN_MOUNTS" ] || { [ "$(id -u)" = 0 ] || user=--map-current-user\ --keep-caps; IN_OWN_MOUNTS=1 exec unshare $user --mount "$0"; }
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
    os.mkdir("h0"); subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", "h0"], check=True)
    try:
        farm(1)
        open("e.toml", "w").write('limit = "3000d"\n[[member]]\nname = "m"\ncommand = ["python3", "-c", "import time\\nwhile True: time.sleep(100); sum(range(20000))"]\n')
        path = "clusters/" + cli("start", "e.toml", "--until", "200000s" if CONTROL else "1000s")
        subprocess.run("cat /dev/zero > h0/filler", shell=True, stderr=subprocess.DEVNULL)
        api("POST", path + "/resume", {}); time.sleep(3)
        os.remove("h0/filler")
        status = api("GET", path)
        if status["state"] == "failed": return 1, f"the cluster failed after {status['warps']} warps: {status['report']['reason']}"
        declined = api("GET", path + "/record")["declined"]["log"]
        return (0 if declined else 2), f"the cluster is {status['state']}, and declined {declined} warps for its log"
    finally: subprocess.run(["umount", "-l", "h0"])

finish(test)
PY
