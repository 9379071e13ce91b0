#!/bin/sh
# Known issue: 3 s of refused connections between agents fail the whole queue of spread episodes for good.
# Expects: a fault in the farm may cost time, but never changes a verdict or loses an accepted episode (B8, T8).
# Ordinary fault: for 3 s a firewall refuses connections between the two agents. Both stay up, and both reach the controller.
# Each spread attempt then fails at once, counts as the episode's own failure, and is tried again with no wait. So four attempts are
# gone in milliseconds, and episodes that would pass get `cluster-failed` for good, one after another.
# It runs in a network namespace of its own. CONTROL=1 leaves out the firewall's rule.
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
[[member]]
name = "n"
count = 2
verdict = true
command = ["python3", "-c", "import time\\nfor _ in range(300): time.sleep(.01)"]
''')
    cli("run", "e.toml", "--repeat", "60", "--batch", "b", "--detach")
    time.sleep(.3)
    if not CONTROL:
        rule = "table ip cut { chain in { type filter hook input priority 0; tcp dport 7481-7482 reject with tcp reset; }; }"
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
        time.sleep(3)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    got = subprocess.run([BIN, "--json", "collect", "b", "--brief", "--out", "out"], capture_output=True, text=True, timeout=100)
    reports = [report for report in map(json.loads, got.stdout.splitlines()) if "outcome" in report]
    if len(reports) != 60: return 2, f"only {len(reports)} reports came: {got.stderr}"
    lost = [report for report in reports if report["outcome"] != "pass"]
    if not lost: return 0, "all 60 episodes passed"
    print({key: lost[0][key] for key in ("outcome", "reason", "attempts", "wall_seconds")})
    return 1, f"a cut of 3 s between two agents gave {len(lost)} of 60 accepted episodes the outcome {lost[0]['outcome']}"

finish(test)
PY
