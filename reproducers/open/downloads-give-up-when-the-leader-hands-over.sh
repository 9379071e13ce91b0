#!/bin/bash
# Known issue: `save`, `cp` and `logs` of a paused cluster exit with 3 at once if the leader hands over while their bytes are on the way, although another controller leads a second later and all three only read.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves the leader running.
command -v nft > /dev/null && unshare -n true || { echo "it needs nft and a network namespace"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare -n python3 -B - <<'PY'
from nodes import *

def steps(farm):
    def controller(nth):
        return farm.spawn("controller", "--listen", addresses[nth], "--data", f"c{nth}", "--objects", f"{farm.folder}/store")

    addresses = [farm.address, reserve_address()]
    farm.env |= {"HOME": farm.folder, "LOCKSTEP_SERVER": ",".join(f"http://{it}" for it in addresses)}
    leader = controller(0)
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a")
    until(lambda: farm.get("hosts?up=1"), 60, "the host")
    controller(1)
    program = "import os, time; open('/blob', 'wb').write(os.urandom(60 << 20)); [print('x' * 500) for _ in range(80000)]; time.sleep(1e6)"
    open("e.toml", "w").write(f'[[member]]\nname = "m"\ncommand = ["python3", "-c", "{program}"]\n')
    cluster = farm.must("start", "e.toml", "--until", "30s")
    ports = ", ".join(it.split(":")[1] for it in addresses)
    limit = f"tcp sport {{ {ports} }} meta length gt 3000 limit rate over 10 mbytes/second burst 1 mbytes drop"
    subprocess.run(["nft", f"table inet t {{ chain c {{ type filter hook input priority 0; {limit}; }}; }}"], check=True)
    commands = [["save", cluster, "saved"], ["cp", f"{cluster}:m:/blob", "blob"], ["logs", cluster]]
    running = {words[0]: farm.spawn(*words) for words in commands}
    time.sleep(3)
    if any(it.poll() is not None for it in running.values()):
        done(2, "a download ended too early")
    if not CONTROL:
        leader.terminate()
        leader.wait(60)
    subprocess.run(["nft", "flush ruleset"], check=True)
    codes = {name: it.wait(120) for name, it in running.items()}
    farm.must("status", cluster)
    done(int(any(codes.values())), f"the cluster is intact, and the exit codes were {codes}")

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run(steps)
PY
