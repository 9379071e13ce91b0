#!/bin/bash
# Known issue: If a farm's only host is cut off for over 10 s, `resume`, `logs`, `forward` and Python's `advance()` give up, though the cluster lives on.
# The network is in namespaces of its own. CONTROL=1 leaves the cut out.
PATH=$PATH:/usr/sbin PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare -n $([ "$UID" = 0 ] || echo -r) python3 -B - <<'PY'
from nodes import *

def steps(farm):
    sh = lambda line: subprocess.run(line, shell=True, check=True)
    ns = subprocess.Popen(["unshare", "-n", "sleep", "900"]); farm.started.append(ns); there = f"nsenter -t {ns.pid} -n "
    until(lambda: os.readlink(f"/proc/{ns.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 20, "the namespace")
    sh(f"ip link set lo up; ip link add v0 type veth peer name v1 netns {ns.pid} && ip addr add 10.77.0.1/24 dev v0 && ip link set v0 up")
    sh(there + "sh -c 'ip link set lo up; ip addr add 10.77.0.2/24 dev v1; ip link set v1 up'")
    farm.env["LOCKSTEP_SERVER"] = "https://10.77.0.1:7480"
    farm.spawn("controller", "--listen", "0.0.0.0:7480", "--data", "controller")
    agent = subprocess.Popen(there.split() + [BINARY, "agent", "--name", "a", "--data", "a"], env=farm.env, stdout=subprocess.DEVNULL); farm.started.append(agent)
    until(lambda: " up " in farm.command("hosts").stdout, 300, "the host")
    open("e.toml", "w").write('[[member]]\nname="m"\nverdict=true\ncommand=["sleep","100"]\n')
    cluster = farm.must("start", "e.toml", "--until", "1s")
    if not CONTROL:
        sh(there + "ip addr flush dev v1")
        until(lambda: " lost " in farm.command("hosts").stdout, 300, "the loss")
    got = farm.command("resume", cluster, "--until", "9s", seconds=120)
    done(int(got.returncode == 3), f"resume exits {got.returncode}: {got.stderr}")

run(steps)
PY
