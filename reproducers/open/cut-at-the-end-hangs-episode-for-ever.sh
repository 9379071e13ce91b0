#!/bin/sh
# Known issue: A cut between agents as an episode ends hangs it for ever.
# Expects: a cut link between hosts stops the cluster's time or fails it, and it is then run again; a fault in the farm may cost time, but
# every accepted episode gets its verdict, and `cancel` ends it (T8, B8, V5).
# Ordinary fault: the link between two agents is cut for some seconds, just as a spread episode ends. Both still reach the controller.
# The host with the token sends the last stop, takes its verdict and closes the stream. The other never gets that stop, has nothing
# to send, and so never learns that the stream is gone. The controller waits for it for ever, long after the link is back.
# A firewall that resets connections is used, since that is quick. DROP=1 drops the packets for 115 s instead, with the same result.
# It runs in a network namespace of its own. CONTROL=1 leaves out the cut.
[ -n "$IN_OWN_NETWORK" ] || { [ "$(id -u)" = 0 ] || user=--map-current-user\ --keep-caps; IN_OWN_NETWORK=1 exec unshare $user --net "$0"; }
ip link set lo up || exit 2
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
    farm(0)
    for nth in range(2): node(f"h{nth}", "agent", "--name", f"h{nth}", "--listen", f"127.0.0.1:{7481 + nth}")
    api("GET", "hosts?up=2")
    open("e.toml", "w").write('''spread = 2
real_limit = "30s"
[[member]]
name = "checker"
verdict = true
command = ["python3", "-uc", "import time\\nprint('checking')\\nwhile time.monotonic() < 3: pass"]
[[member]]
name = "server"
command = ["sleep", "infinity"]
''')
    cli("run", "e.toml", "--batch", "b", "--detach")
    for _ in range(200):
        if any(cluster["clock_ns"] > 2e8 for cluster in api("GET", "clusters")): break
        time.sleep(.05)
    if not CONTROL:
        drops = os.environ.get("DROP") == "1"
        rules = "".join(f"tcp {end} 7481-7482 {'drop' if drops else 'tcp flags & rst == 0 reject with tcp reset'}; " for end in ("sport", "dport"))
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}", text=True, check=True)
        time.sleep(115 if drops else 10)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    def collect(patience):
        try: return subprocess.run([BIN, "--json", "collect", "b", "--out", "out"], capture_output=True, text=True, timeout=patience)
        except subprocess.TimeoutExpired: return None
    if got := collect(45):
        report = json.loads(got.stdout.splitlines()[0])
        return (0 if got.returncode == 0 else 2), f"the episode got the verdict {report['outcome']} in attempt {report['attempts']}"
    states = [host["state"] for host in api("GET", "hosts")]
    try: subprocess.run([BIN, "cancel", "b"], capture_output=True, timeout=10)
    except subprocess.TimeoutExpired: pass
    after = "it ended only when it was cancelled" if collect(10) else "`cancel` does not end it either"
    return 1, f"45 s after the link came back, with hosts {states} and past its real_limit, the episode has no verdict; {after}"

finish(test)
PY
