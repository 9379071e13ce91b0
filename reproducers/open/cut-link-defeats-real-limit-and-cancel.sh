#!/bin/sh
# Known issue: While a link between agents is cut, neither `real_limit` nor `cancel` ends an episode.
# Expects: `real_limit` is the most real time for one episode, and it or a cancel ends the episode as `incomplete` (V5, V14).
# Ordinary fault: packets between two agents are dropped, while both still reach the controller. The cluster's time stops, as it
# should. But the limit and a cancel are both carried out by a stop of the whole cluster, which cannot come. Nothing else times them, so
# the episode, `collect` and the batch wait for as long as the cut lasts, or until TCP gives up after a quarter of an hour.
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
limit = "3000d"
real_limit = "3s"
[[member]]
name = "n"
count = 2
verdict = true
command = ["python3", "-c", "import time\\nwhile True: time.sleep(1)"]
''')
    cli("run", "e.toml", "--batch", "b", "--detach"); time.sleep(1)
    if not CONTROL:
        rules = "table ip cut { chain in { type filter hook input priority 0; tcp sport 7481-7482 drop; tcp dport 7481-7482 drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    def ends(patience):
        try: return subprocess.run([BIN, "collect", "b", "--out", "out"], capture_output=True, timeout=patience) is not None
        except subprocess.TimeoutExpired: return False
    if ends(40): return 0, "the episode ended by its real_limit"
    try: subprocess.run([BIN, "cancel", "b"], capture_output=True, timeout=10)
    except subprocess.TimeoutExpired: pass
    if ends(30): return 1, "an episode with a real_limit of 3 s ran for 40 s, until it was cancelled"
    return 1, "an episode with a real_limit of 3 s has no verdict after 40 s, nor 30 s after `cancel`"

finish(test)
PY
