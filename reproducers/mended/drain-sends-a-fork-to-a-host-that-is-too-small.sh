#!/bin/bash
# A drain must not first try to move a fork to a host that has too little memory for the fork's files.
# It needs root, to mount a file over one agent's /proc/meminfo. CONTROL=1 drains a cluster that was never forked.
unshare --mount true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def steps(farm):
    farm.start()
    member = '[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 300M /dev/urandom > /file; sleep 3000"]\n'
    open("e.toml", "w").write('warp = "off"\ncomputing = "free"\n' + member)
    source = farm.must("start", "e.toml", "--until", "1s", "--fresh")
    if not CONTROL:
        farm.must("fork", source)
        farm.must("rm", source)
    open("meminfo", "w").write("".join(f"{name}: {250 << 10} kB\n" for name in ["MemTotal", "MemFree", "MemAvailable"]))
    line = 'mount --bind meminfo /proc/meminfo && exec "$0" agent --name small --listen 127.0.0.1:0 --data small --cores 2'
    farm.started.append(subprocess.Popen(["unshare", "--mount", "sh", "-c", line, BINARY], env=farm.env))
    until(lambda: [host["state"] for host in farm.get("hosts") or []] == ["up", "up"], 300, "the small host")
    farm.must("drain", "a")
    why = until(lambda: farm.must("hosts").partition("waits: ")[2].partition("\n")[0], 300, "the first try")
    done(1 if "MiB are free" in why else 0 if "has room for it" in why else COULD_NOT_RUN, why)

run(steps)
PY
