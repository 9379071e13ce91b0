#!/bin/bash
# Known issue: `start FILE` exits with 2, as for a mistake in the file, if the only host that has its program is drained.
# Expects: it waits, or exits with 3. CONTROL=1 drains no host.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    program = os.path.realpath(shutil.which("tail"))
    Path("e.toml").write_text(f'[[member]]\nname = "m"\ncommand = ["{program}", "-f", "/dev/null"]\n')
    Path("empty").touch()
    farm.start()
    line = ["unshare", "-rm" if os.getuid() else "-m", "sh", "-c", f'mount --bind empty {program} && exec "$@"', "sh"]
    line += [BINARY, "agent", "--name", "unfit", "--listen", "127.0.0.1:0", "--data", "unfit"]
    farm.started.append(subprocess.Popen(line, env=farm.env, stdin=subprocess.DEVNULL))
    until(lambda: sum(host["state"] == "up" for host in farm.get("hosts") or []) == 2, 40, "both hosts")
    if not CONTROL:
        farm.must("drain", "a", "--wait")
    ran = farm.command("start", "e.toml", "--until", "1s", seconds=25)
    done(int(ran.returncode == 2), f"`start` exited with {ran.returncode}: {ran.stderr}")

run(steps)
PY
