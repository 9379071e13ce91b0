#!/bin/bash
# Expects: a restore of a lost store from a backup taken in a drain fails a moved cluster, and wakes no old copy.
# CONTROL=1 takes the backup just before the drain.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
from relay import *

def steps(farm):
    old_way, new_way = Relay(farm.address), Relay(farm.address)
    leader = farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--server", old_way.url)
    until(lambda: farm.get("hosts?up=1"), 300, "the host")
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n')
    cluster = farm.must("start", "e.toml", "--until", "1s")
    farm.spawn("agent", "--name", "b", "--listen", "127.0.0.1:0", "--data", "b", "--server", new_way.url)
    until(lambda: farm.get("hosts?up=2"), 300, "the other host")
    if CONTROL:
        farm.must("backup", "--data", "controller", "bk")
    # The move waits for this command.
    line = [BINARY, "exec", cluster, "m", "--", "sh", "-c", "echo; cat"]
    farm.started.append(shell := subprocess.Popen(line, env=farm.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    shell.stdout.readline()
    farm.must("drain", "a")
    if not CONTROL:
        farm.must("backup", "--data", "controller", "bk")

    def status_on(*hosts):
        status = farm.get(f"clusters/{cluster}")
        return status and status.get("members", {}).get("m", {}).get("host") in hosts and status

    has_arrived = cut_as_a_part_arrives(old_way, new_way)
    shell.stdin.close()
    has_moved = has_arrived.wait(20) and until(lambda: status_on("b"), 10)
    if not has_moved or farm.command("resume", cluster, "--until", "50s").returncode:
        done(0, "the move did not end in time")
    leader.kill()
    leader.wait()
    shutil.rmtree("controller")

    farm.must("restore", "--data", "controller", "bk")
    old_way.is_cut, new_way.is_cut = False, True
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    farm.spawn("agent", "--name", "c", "--listen", "127.0.0.1:0", "--data", "c")
    until(lambda: farm.get("hosts?up=2"), 300, "the old host, and another with room")
    # The new host would fail the cluster as it joins, and so hide a copy that had woken.
    if not until(lambda: (farm.get(f"clusters/{cluster}") or {}).get("state") == "failed", 25):
        done(1, f"the old copy lives, while its new host is away: {farm.get(f'clusters/{cluster}')}")
    new_way.is_cut = False
    farm.require_failure_for_a_restore(cluster, "a", "b", "c")

run(steps)
PY
