#!/bin/bash
# A host whose agent is root, and whose guests may not enter a folder, must not say that it has the files there.
# CONTROL=1 leaves the file out of host a altogether.
[ "$(id -u)" = 0 ] && unshare --mount true || { echo "could not run: it needs root"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'END'
import json, os, subprocess
from pathlib import Path
from nodes import BINARY, CONTROL, done, run, until

def steps(farm):
    farm.spawn("controller", "--listen", farm.address, "--data", "controller", "--audit", "0")
    for name in "abc":
        os.makedirs(f"{name}.share/package")
        if name != "a" or not CONTROL:
            Path(f"{name}.share/package/data").touch()
        os.chmod(f"{name}.share/package", 0o700 if name == "a" and not CONTROL else 0o755)
        mount = f'mount --bind {name}.share /usr/local/share && exec "$@"'
        agent = [BINARY, "agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name]
        farm.started.append(subprocess.Popen(["unshare", "--mount", "sh", "-c", mount, "sh", *agent], env=farm.env, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    until(lambda: [host["state"] for host in farm.get("hosts") or []] == ["up"] * 3, 60, "the hosts")
    Path("e.toml").write_text('[[member]]\nname = "test"\nverdict = true\ncommand = ["cat", "/usr/local/share/package/data"]\n')
    for name in "bc":   # so that the episode starts on a
        farm.must("drain", name)
    farm.must("run", "e.toml", "--batch", "e", "--detach")
    until(lambda: farm.get("batches/e")["state"] != "running" or farm.get("hosts")[0]["state"] == "closed", 60, "the first attempt")
    for name in "bc":
        farm.must("drain", name, "--undo")
    report = json.loads(farm.command("collect", "e", "--json").stdout.splitlines()[0])
    text = f"{report['outcome']} on {report['hosts']['test']}, attempts {report['attempts']}, host_notices {report['host_notices']}; host a is {farm.get('hosts')[0]['state']}"
    done(int(report["outcome"] == "fail" and not report["host_notices"]), text)

run(steps)
END
