#!/bin/bash
# Expects: while a host is short of memory, a client's fork goes on beside a batch's branches.
# It needs root, to mount a file over one agent's /proc/meminfo. CONTROL=1 leaves the batch out.
unshare --mount true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def set_free(mib):
    with open("meminfo", "r+") as file:
        file.write(f"MemTotal: {16 << 20} kB\nMemFree: {mib << 10:10} kB\nMemAvailable: {mib << 10:10} kB\n")

def steps(farm):
    open("meminfo", "w").close()
    set_free(14000)
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    line = 'mount --bind meminfo /proc/meminfo && exec "$0" agent --name a --listen 127.0.0.1:0 --data a --cores 8'
    farm.started.append(subprocess.Popen(["unshare", "--mount", "sh", "-c", line, BINARY], env=farm.env))
    until(lambda: farm.get("hosts"), 300, "the host")
    member = '[[member]]\nname = "m"\ncommand = ["sleep", "3000"]\nmemory = "16MiB"\n'
    open("c.toml", "w").write('warp = "off"\n' + member)
    # The lowest id is kept, so that luck does not explain it.
    own, *rest = sorted(farm.must("fork", farm.must("start", "c.toml", "--until", "10ms"), "--count", "20").split())
    farm.must("rm", *rest)
    farm.command("resume", own)
    if not CONTROL:
        open("e.toml", "w").write('warp = "off"\nfork_at = "10ms"\nbranch = [{name = "a"}, {name = "b"}]\n' + member + "verdict = true\n")
        farm.must("run", "e.toml", "--detach")
        until(lambda: sum(bool(it["source"] and it["batch"]) for it in farm.get("clusters") or []) == 2, 300, "the branches")
    set_free(1400)
    time.sleep(2)
    code = farm.command("exec", own, "m", "--", "sleep", "8", seconds=25).returncode
    done({0: 0, 137: 1}.get(code, COULD_NOT_RUN), f"an exec of `sleep 8` exits with {code}, given 25 s")

run(steps)
PY
