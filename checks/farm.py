"""A farm on this machine, with each node in network and mount namespaces of its own.

It runs inside the network and PID namespaces that `enter_namespaces` makes. So its addresses reach nothing else, and
every process that it can see is its own.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

REJOIN_SECONDS = 60
# A command waits 60 s for its farm, and a new etcd and an election need some of those.
NO_MAJORITY_SECONDS = 20
JOINS = "--initial-cluster-state=existing"
SUBNET = "192.0.2"
HOST_FOLDER = Path("/usr/src")
"""A system folder that the farm's mount namespace covers, so that a host's files can change under its trunks."""
OWN_FILES = {"/etc/passwd": b"service%d:x:999:999::/:/bin/false\n", "/etc/ld.so.cache": b"%d"}
"""Each agent's copy of these has this at its end, with its number, as on hosts that are installed otherwise."""
INSIDE = "LOCKSTEP_CHECK_INSIDE"


def enter_namespaces() -> None:
    """Starts this program again in new namespaces, under a shell that reaps orphans."""
    if INSIDE in os.environ:
        return
    unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    if os.geteuid() != 0:
        unshare.append("--map-root-user")
    environment = os.environ | {INSIDE: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
    os.execvpe("unshare", [*unshare, "bash", "-c", '"$@"; exit', "init", sys.executable, *sys.argv], environment)


def run(command: str, *prefix: str) -> None:
    subprocess.run([*prefix, *command.split()], check=True)


def processes() -> dict[int, tuple[int, str]]:
    """The parent and the name of each process."""
    found = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            head, _, tail = (path / "stat").read_text().rpartition(")")
            found[int(path.name)] = int(tail.split()[1]), head.partition("(")[2]
    return found


class Node:
    def __init__(self, role: str, index: int, number: int, folder: Path) -> None:
        self.role = role
        self.name = f"{role}{index}"
        self.address = f"{SUBNET}.{number}"
        self.data = folder / self.name
        self.old_data = folder / f"{self.name}.old"
        self.log = folder / f"{self.name}.log"
        self.command: list[str] = []
        self.process: subprocess.Popen[bytes]
        self.data.mkdir(parents=True)
        # The namespaces last as long as this process, so across restarts of the node.
        self.anchor = subprocess.Popen(
            ["unshare", "--net", "--mount", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert self.anchor.stdin is not None and self.anchor.stdout is not None
        os.write(self.anchor.stdin.fileno(), b"\n")
        self.anchor.stdout.readline()
        self.inside = ["nsenter", f"--target={self.anchor.pid}", "--net", "--mount", "--wd"]
        run(f"ip link add {self.name} up master switch type veth peer name eth0 netns {self.anchor.pid}")
        for step in "link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up":
            run(f"ip {step}", *self.inside)

    def install(self, path: str, ending: bytes) -> None:
        """Gives it a system file of its own."""
        own = self.data.with_name(f"{self.name}.{Path(path).name}")
        own.write_bytes(Path(path).read_bytes() + ending)
        run(f"mount --bind {own} {path}", *self.inside)

    def start(self) -> None:
        with self.log.open("ab") as log:
            # In the recorder's session, a paused node would get SIGHUP when the shell that started the recorder ends.
            env = os.environ | {"XDG_STATE_HOME": str(self.log.with_suffix(".state").resolve())}
            self.process = subprocess.Popen(
                [*self.inside, *self.command], env=env, stdout=log, stderr=log, start_new_session=True
            )

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def family(self) -> list[int]:
        """Its process and all that descend from it."""
        table = processes()
        family = [self.process.pid]
        for parent in family:
            family += [pid for pid, (its_parent, _) in table.items() if its_parent == parent]
        return family

    def signal(self, pids: list[int], number: signal.Signals) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def plug(self, connected: bool) -> None:
        """An unplugged node's packets vanish, both ways."""
        run(f"ip link set {self.name} {'master switch' if connected else 'nomaster'}")

    def copy_disk(self) -> None:
        """Like a backup of a live machine, it misses files that vanish meanwhile."""
        shutil.rmtree(self.old_data, ignore_errors=True)
        subprocess.run(["cp", "-a", self.data, self.old_data], stderr=subprocess.DEVNULL, check=False)

    def replace_disk(self, old: bool) -> None:
        shutil.rmtree(self.data)
        if old:
            self.old_data.rename(self.data)
        else:
            self.data.mkdir()


class Farm:
    """With no etcd members, its one controller uses the embedded store."""

    def __init__(
        self, binary: str, folder: Path, token: str, *, agents: int, cores: int | None, controllers: int, etcds: int
    ) -> None:
        for step in "link set lo up", "link add switch up type bridge", f"address add {SUBNET}.1/24 dev switch":
            run(f"ip {step}")
        (folder / "host").mkdir()
        subprocess.run(["mount", "--bind", folder / "host", HOST_FOLDER], check=True)
        self.etcds = [Node("etcd", index, 10 + index, folder) for index in range(etcds)]
        self.controllers = [Node("controller", index, 20 + index, folder) for index in range(controllers)]
        self.agents = [Node("agent", index, 30 + index, folder) for index in range(agents)]
        self.nodes = self.etcds + self.controllers + self.agents
        self.objects = folder / "objects"
        self.objects.mkdir()
        self.servers = [f"https://{node.address}:7480" for node in self.controllers]
        self.store = ",".join(f"http://{node.address}:2379" for node in self.etcds)

        members = ",".join(f"{node.name}=http://{node.address}:2380" for node in self.etcds)
        for node in self.etcds:
            node.command = ["etcd", f"--name={node.name}", f"--data-dir={node.data}", f"--initial-cluster={members}"]
            node.command += ["--auto-compaction-retention=5m"]
            node.command += [f"--{f}-urls=http://{node.address}:2379" for f in ("listen-client", "advertise-client")]
            node.command += [
                f"--{f}-urls=http://{node.address}:2380" for f in ("listen-peer", "initial-advertise-peer")
            ]
        for node in self.controllers:
            node.command = [binary, "controller", f"--token={token}", f"--data={node.data}"]
            node.command += [f"--listen={node.address}:7480", f"--objects={self.objects}"]
            node.command += [f"--etcd={self.store}"] if etcds else []
        for index, node in enumerate(self.agents):
            for path, ending in OWN_FILES.items():
                node.install(path, ending % 10**index)
            node.command = [binary, "agent", f"--token={token}", f"--data={node.data}", f"--name={node.name}"]
            node.command += [f"--server={','.join(self.servers)}", "--cache=64KiB"]
            node.command += [f"--cores={cores}"] if cores else []
        for node in self.nodes:
            node.start()

    def rejoin(self, node: Node) -> bool:
        """Replaces an etcd member that has lost data, as its manual says. etcd refuses a change while it is unwell.

        That member's vote may have crashed another, or left it running with a history that takes no more entries.
        Then etcd has no majority left to change anything, and this says no.
        """
        node.kill()
        node.replace_disk(old=False)
        etcdctl = ["etcdctl", f"--endpoints={self.store}", "--write-out=json", "member"]
        peer = f"http://{node.address}:2380"

        def is_added() -> bool:
            listed = subprocess.run([*etcdctl, "list"], capture_output=True, check=False).stdout
            own = [m for m in json.loads(listed or "{}").get("members", []) if m["peerURLs"] == [peer]]
            if own and "name" not in own[0]:
                return True
            change = ["remove", f"{own[0]['ID']:x}"] if own else ["add", node.name, f"--peer-urls={peer}"]
            subprocess.run([*etcdctl, *change], capture_output=True, check=False)
            return False

        def is_healthy() -> bool:
            if node.process.poll() is not None:
                node.command = [*dict.fromkeys([*node.command, JOINS])]
                node.start()
            health = ["etcdctl", f"--endpoints=http://{node.address}:2379", "endpoint", "health"]
            return not subprocess.run(health, capture_output=True, check=False).returncode

        began = committed = time.monotonic()
        for is_done in is_added, is_healthy:
            while not is_done():
                if any(other.process.poll() is not None for other in self.etcds if other is not node):
                    return False
                if self.etcd_commits():
                    if (committed := time.monotonic()) > began + REJOIN_SECONDS:
                        raise TimeoutError(f"etcd has its majority, and does not take {node.name} back")
                elif time.monotonic() > committed + NO_MAJORITY_SECONDS:
                    return False
                time.sleep(0.5)
        return True

    def etcd_commits(self) -> bool:
        """A read would not do, since a member that takes no entries still answers its leader."""
        nothing = ["etcdctl", f"--endpoints={self.store}", "del", "no-such-key"]
        return not subprocess.run(nothing, capture_output=True, check=False).returncode

    def back_up_etcd(self) -> None:
        """Copies every member at one moment.

        Among copies of different moments, the two older can outvote the newest, which never takes an entry again.
        """
        for node in self.etcds:
            node.kill()
        for node in self.etcds:
            node.copy_disk()
            node.start()

    def renew_etcd(self, old: bool) -> None:
        """Starts all of etcd again, from its members' copies or from nothing."""
        for node in self.etcds:
            node.kill()
        for node in self.etcds:
            node.replace_disk(old)
            # A new etcd has the ids of the last, and would take such a copy for a part of its own history.
            shutil.rmtree(node.old_data, ignore_errors=True)
            node.command = [word for word in node.command if word != JOINS]
            node.start()
