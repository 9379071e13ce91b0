#!/bin/bash
# Expects: a restore of a lost store fails a moved cluster while its new host is away, and wakes no old copy.
# CONTROL=1 ends the network partition before the store is lost.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
from relay import *
import glob

def steps(farm):
    old_way, new_way = Relay(farm.address), Relay(farm.address)
    leader = farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--server", old_way.url)
    until(lambda: farm.get("hosts?up=1"), 300, "the host")
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n')
    cluster = farm.must("start", "e.toml", "--until", "1s")
    farm.spawn("agent", "--name", "b", "--listen", "127.0.0.1:0", "--data", "b", "--server", new_way.url)
    until(lambda: farm.get("hosts?up=2"), 300, "the other host")
    farm.must("backup", "--data", "controller", "bk")

    def status_on(host):
        status = farm.get(f"clusters/{cluster}")
        return status and status.get("members", {}).get("m", {}).get("host") == host and status

    has_arrived = cut_as_a_part_arrives(old_way, new_way)
    farm.spawn("drain", "a")
    has_moved = has_arrived.wait(20) and until(lambda: status_on("b"), 10)
    if not has_moved or farm.command("resume", cluster, "--until", "50s").returncode:
        done(0, "the move did not end in time")
    if CONTROL:
        old_way.is_cut = False
        until(lambda: not glob.glob("a/work/clusters/*"), 300, "the old part's removal")
    leader.kill()
    leader.wait()
    shutil.rmtree("controller")

    farm.must("restore", "--data", "controller", "bk")
    old_way.is_cut, new_way.is_cut = False, True
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    until(lambda: farm.get("hosts?up=1"), 300, "the old host")
    resume = farm.command("resume", cluster, "--until", "2s", seconds=20)
    status = status_on("a")
    if resume.returncode == 0 and status and status["clock_ns"] < 50e9:
        done(1, f"it was at 50s on b, and has now run to {status['clock_ns'] / 1e9}s on a")
    farm.require_failure_for_a_restore(cluster, "a")

run(steps)
PY
