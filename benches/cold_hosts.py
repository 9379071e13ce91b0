#!/usr/bin/env python3
"""Times a first wave of episodes on hosts that lack its files, and then a second, when they have them.

Each node has a network namespace whose link sends at a limited rate, on a bridge that reaches nothing else. The nodes'
folders are in memory, and take twice the files' size for each host. It needs root.
"""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import sys
import time
from dataclasses import replace

from harness import Scratch, flags, member, scratch_for

INSIDE = "LOCKSTEP_BENCH_INSIDE"


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def start(nodes: contextlib.ExitStack, farm: Scratch, index: int, mbit: int, *args: str) -> subprocess.Popen[bytes]:
    shell(
        f"ip netns add n{index}; ip link add v{index} type veth peer name eth0 netns n{index};"
        f"ip link set v{index} master hub up; ip -n n{index} address add 192.0.2.{index}/24 dev eth0;"
        f"ip -n n{index} link set eth0 up;"
        f"tc -n n{index} qdisc add dev eth0 root tbf rate {mbit}mbit burst 1mb latency 50ms"
    )
    command = ["nsenter", f"--net=/run/netns/n{index}", farm.binary, *args, "--data", f"nodes/{index}"]
    node = nodes.enter_context(subprocess.Popen(command, cwd=farm.folder, env=farm.env, stderr=subprocess.DEVNULL))
    nodes.callback(node.kill)
    return node


def wave(farm: Scratch, name: str, hosts: int, stalled: subprocess.Popen[bytes] | None) -> None:
    farm.lockstep("run", "episode.toml", "--repeat", hosts, "--batch", name, "--detach")
    began = time.monotonic()
    if stalled:
        time.sleep(1)
        stalled.send_signal(signal.SIGSTOP)
    while json.loads(farm.lockstep("batches", name, "--json"))["passed"] < hosts - bool(stalled):
        time.sleep(0.1)
    print(f"{hosts} {name} hosts: {time.monotonic() - began:.1f} s", flush=True)
    farm.lockstep("cancel", name)


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--hosts", type=int, default=30)
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--mbit", type=int, default=600, help="what each node can send in a second")
    parser.add_argument("--stall", action="store_true", help="stop one host a second into the first wave")
    options = parser.parse_args()
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    with scratch_for(options.lockstep) as scratch, contextlib.ExitStack() as nodes:
        shell(
            f"cd {scratch.folder}; mkdir nodes; mount -t tmpfs none nodes; mount -t tmpfs none /run;"
            "ip link add hub type bridge; ip address add 192.0.2.254/24 dev hub; ip link set hub up"
        )
        nodes.callback(shell, f"umount --lazy {scratch.folder}/nodes")
        env = {"LOCKSTEP_SERVER": "https://192.0.2.1:7480", "LOCKSTEP_TOKEN": secrets.token_hex(16)}
        farm = replace(scratch, env=scratch.env | env | {"XDG_CACHE_HOME": str(scratch.folder)})
        start(nodes, farm, 1, options.mbit, "controller", "--listen", "0.0.0.0:7480")
        agents = [
            start(nodes, farm, 2 + host, options.mbit, "agent", "--name", f"host{host}", "--cores", "1")
            for host in range(options.hosts)
        ]
        while farm.lockstep("hosts").count(" up ") < options.hosts:
            time.sleep(0.1)
        (farm.folder / "file").write_bytes(os.urandom(options.megabytes * 10**6))
        farm.write('warp = "off"\n' + member("m", ["sleep", "1"], {"/file": "file"}, verdict=True))
        wave(farm, "cold", options.hosts, agents[0] if options.stall else None)
        wave(farm, "warm", options.hosts - options.stall, None)


if __name__ == "__main__":
    main()
