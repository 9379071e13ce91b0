#!/usr/bin/env python3
"""Times downloads over slow, long and lossy links, between two members and on Linux under QEMU with netem.

QEMU's clock counts instructions and skips idle time, so neither emulation nor the host's load shows in Linux's figures.
Exits with 1 if a median is not within a factor of two of Linux's.
"""

import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from harness import flags, member, scratch_for

LINUX = Path("/usr/local/share/lockstep-tests/linux")
# Each size, with how often it is timed where randomness has a part. A long transfer is its own average.
SIZES = {10_000: 41, 1_000_000: 41, 100_000_000: 1}


class Case(NamedTuple):
    """The conditions hold in both directions. No bandwidth is no limit."""

    size: int
    round_trip_ms: float
    loss: float
    kbit_s: int
    jitter_ms: int = 0

    def command(self) -> list[str]:
        return ["/transfer", "10.0.0.1", str(self.size), str(SIZES[self.size] if self.loss or self.jitter_ms else 1)]


CASES = [Case(*it) for it in itertools.product(SIZES, [0.5, 20, 200], [0, 0.01, 0.1], [64, 10_000, 0])]
CASES += [Case(1_000_000, 20, 0, 0, jitter_ms) for jitter_ms in (2, 50)]

PACK = f"""
mkdir -p root/bin root/proc root/sys root/dev root/run && cp /bin/busybox root/bin && cp $0 root/transfer
cp {LINUX}/modules/veth.ko {LINUX}/modules/sch_netem.ko root && install init root && ln -s busybox root/bin/sh
for tool in $(PATH=$PATH:/usr/sbin which ip tc); do
    cp -L $tool root && cp -L --parents $(ldd $tool | grep -o '/[^ ]*') root
done
cd root && find . | busybox cpio -oH newc > ../disk 2> /dev/null
"""


def init_script(case: Case) -> str:
    netem = f"delay {(case.round_trip_ms + case.jitter_ms) * 500:.0f}us {case.jitter_ms * 500}us loss {case.loss:%}"
    # Its limit counts the packets that are only being delayed, too.
    queue = 1000 + int(case.kbit_s * case.round_trip_ms / 24_000) if case.kbit_s else 100_000
    netem += f" limit {queue}" + (f" rate {case.kbit_s}kbit" if case.kbit_s else "")
    # Otherwise netem would lose or delay 64 kB at a time.
    segments = 1 if case.loss or case.kbit_s or case.jitter_ms else 65_535
    return f"""#!/bin/sh
set -e
/bin/busybox --install -s /bin; mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
insmod /veth.ko; insmod /sch_netem.ko; echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6
/ip netns add n1; /ip netns add n2; /ip -n n1 link add eth0 type veth peer name eth0 netns n2
for n in 1 2; do
    /ip -n n$n link set eth0 address 2:0:0:0:0:$n gso_max_segs {segments} up
    /ip -n n$n address add 10.0.0.$n/16 dev eth0
    /ip -n n$n neighbour add 10.0.0.$((3 - n)) lladdr 2:0:0:0:0:$((3 - n)) dev eth0
    /tc -n n$n qdisc add dev eth0 root netem {netem}
done
/ip netns exec n1 /transfer &
sleep 2; /ip netns exec n2 {" ".join(case.command())} > /dev/ttyS1; reboot -f
"""


def median(output: str) -> float:
    return statistics.median(map(float, output.split()))


def on_linux(program: Path, case: Case) -> float:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "init").write_text(init_script(case))
        subprocess.run(["sh", "-ec", PACK, program], cwd=folder, check=True)
        options = "-nodefaults -display none -no-reboot -m 1024 -icount shift=0,sleep=off -initrd disk"
        qemu = ["qemu-system-x86_64", *options.split(), "-serial", "stdio", "-serial", "file:times"]
        qemu += ["-kernel", f"{LINUX}/vmlinuz", "-append", "console=ttyS0 quiet panic=-1 mitigations=off"]
        console = subprocess.check_output(
            qemu, cwd=folder, stdin=subprocess.DEVNULL, stderr=subprocess.STDOUT, text=True
        )
        return median(Path(folder, "times").read_text() or sys.exit(f"{case} on Linux:\n{console}"))


def in_guests(binary: str, program: Path, case: Case) -> float:
    files = {"/transfer": str(program)}
    episode = 'limit = "100h"\nseed = 1\n' + member("server", ["/transfer"], files)
    episode += member("client", case.command(), files, start="1s", verdict=True)
    link = f'latency = "{case.round_trip_ms * 500:.0f}us", loss = {case.loss}, jitter = "{case.jitter_ms}ms"'
    link += f', bandwidth = "{case.kbit_s}kbit/s"' if case.kbit_s else ""
    for sender, receiver in itertools.permutations(["server", "client"]):
        episode += f'[[fault]]\nat = "0s"\nlink = {{ from = "{sender}", to = "{receiver}", {link} }}\n'
    with scratch_for(binary) as scratch:
        scratch.run(episode)
        return median(scratch.stdout("client"))


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--linux", type=Path, help="a file that keeps Linux's figures from one run to the next")
    parser.add_argument("--most-bytes", type=int, default=max(SIZES), help="leaves out larger transfers")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    linux = json.loads(args.linux.read_text()) if args.linux and args.linux.exists() else {}
    cases, ratios = sorted(case for case in CASES if case.size <= args.most_bytes), []
    with scratch_for(args.lockstep) as scratch, ThreadPoolExecutor(args.jobs) as pool:
        program = scratch.compile("transfer.c", "-static")

        missing = [case for case in cases if str(case) not in linux]
        linux.update(zip(map(str, missing), pool.map(lambda case: on_linux(program, case), missing), strict=True))
        if args.linux:
            args.linux.write_text(json.dumps(linux))
        print("| bytes | round trip, ms | loss | kbit/s | jitter, ms | Linux, s | guests, s | ratio |")
        for case, guests in zip(cases, pool.map(lambda it: in_guests(args.lockstep, program, it), cases), strict=True):
            ratios.append(guests / linux[str(case)])
            print("|", " | ".join(map(str, case)), f"| {linux[str(case)]:.4g} | {guests:.4g} | {ratios[-1]:.2f} |")
    print(f"the guests' times are {min(ratios):.2f} to {max(ratios):.2f} of Linux's")
    sys.exit(not all(0.5 <= ratio <= 2 for ratio in ratios))


if __name__ == "__main__":
    main()
