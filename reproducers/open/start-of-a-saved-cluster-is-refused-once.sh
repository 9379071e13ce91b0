#!/bin/bash
# Known issue: `lockstep start` of a saved cluster can be refused for lack of memory, although the host would have room without its cached base runs.
# It needs root, to mount a file over one agent's /proc/meminfo. CONTROL=1 caches no base run.
unshare --mount true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import threading
from nodes import *

# A restore needs twice the saved cluster's size. So it fits only without the base run, and yet memory is not short.
TOTAL_MIB, FREE_MIB, SAVED_MIB, CACHED_MIB = 640, 170, 100, 250

def set_free(mib):
    with open("meminfo", "r+") as file:
        file.write(f"MemTotal: {TOTAL_MIB << 10} kB\nMemFree: {mib << 10:10} kB\nMemAvailable: {mib << 10:10} kB\n")

def holder(mib):
    return f"""[[member]]\nname = "m"\ncommand = ["python3", "-c", "import time; held = b'x' * ({mib} << 20); time.sleep(999)"]\n"""

def steps(farm):
    open("meminfo", "w").close()
    set_free(TOTAL_MIB)
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    line = 'mount --bind meminfo /proc/meminfo && exec "$0" agent --name a --listen 127.0.0.1:0 --data a --cores 2'
    agent = subprocess.Popen(["unshare", "--mount", "sh", "-c", line, BINARY], env=farm.env, stderr=subprocess.PIPE, text=True)
    farm.started.append(agent)
    evicted = threading.Event()

    def follow_evictions():
        for line in agent.stderr:
            if "base run is evicted" in line:
                set_free(FREE_MIB + CACHED_MIB)
                evicted.set()

    threading.Thread(target=follow_evictions, daemon=True).start()
    until(lambda: any(host["state"] == "up" for host in farm.get("hosts") or []), 300, "the host")
    open("saved.toml", "w").write(holder(SAVED_MIB))
    source = farm.must("start", "saved.toml", "--until", "60s", "--fresh")
    farm.must("save", source, "saved.lockstep")
    farm.must("rm", source)
    judge = '[[member]]\nname = "judge"\nverdict = true\ncommand = ["sleep", "61"]\n'
    open("cached.toml", "w").write('fork_at = "60s"\n' + holder(CACHED_MIB) + judge)
    farm.must("run", "cached.toml", *["--fresh"] * CONTROL)
    set_free(FREE_MIB + CACHED_MIB * CONTROL)
    first = farm.command("start", "saved.lockstep")
    if first.returncode == 0:
        done(0, "the first start works")
    if "memory" not in first.stderr or not evicted.wait(60):
        done(COULD_NOT_RUN, f"harness: start exited {first.returncode}: {first.stderr}")
    until(lambda: farm.command("start", "saved.lockstep").returncode == 0, 60, "a later start")
    done(1, f"only a later start works; the first exited {first.returncode}: {first.stderr.strip()}")

run(steps)
PY
