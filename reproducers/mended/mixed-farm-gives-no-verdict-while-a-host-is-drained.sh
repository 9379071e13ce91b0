#!/bin/bash
# In a farm whose hosts each lack some optional file, a test must get its verdict while one host is drained.
# CONTROL=1 drains no host.
[ "$(id -u)" = 0 ] && unshare --mount true || { echo "could not run: it needs root, for each host's own mounts"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'END'
import glob, json, os, signal, subprocess, time
from pathlib import Path
from nodes import BINARY, CONTROL, done, run, until

def host(farm, name, programs, server=None):
    os.makedirs(f"{name}.bin", exist_ok=True)
    for program, text in programs.items():
        Path(f"{name}.bin/{program}").write_text(text)
        os.chmod(f"{name}.bin/{program}", 0o755)
    agent = [BINARY, "agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name]
    mount = f'mount --bind {name}.bin /usr/local/sbin && exec "$@"'
    env = farm.env | ({"LOCKSTEP_SERVER": f"http://{server}"} if server else {})
    farm.started.append(subprocess.Popen(["unshare", "--mount", "sh", "-c", mount, "sh", *agent], env=env, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return farm.started[-1]

def steps(farm):
    farm.spawn("controller", "--listen", farm.address, "--data", "controller", "--audit", "0")
    count = 3
    for n in range(count):   # three kinds of host, each without one optional program
        host(farm, f"h{n}", {f"optional-{k}": "#!/bin/sh\n" for k in range(3) if k != n % 3})
    until(lambda: [it["state"] for it in farm.get("hosts") or []] == ["up"] * count, 90, "the hosts")
    if not CONTROL:
        farm.must("drain", "h2")
    Path("e.toml").write_text('''[[member]]\nname = "test"\nverdict = true\ncommand = ["sh", "-c", "for k in 0 1 2; do test -x /usr/local/sbin/optional-$k; done; true"]\n''')
    got = farm.command("run", "e.toml", "--batch", "x", "--json", seconds=45)
    report = json.loads((got.stdout.splitlines() or ["{}"])[0])
    done(int(got.returncode != 0), f"exit {got.returncode}, {report.get('outcome')} after {report.get('attempts')} attempts: {report.get('reason')} {got.stderr.strip()[-300:]}")

run(steps)
END
