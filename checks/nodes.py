"""The nodes of a farm on this machine, each in network and mount namespaces of its own.

It runs inside the network and PID namespaces that `enter_namespaces` makes. So its addresses reach nothing else, and
every process that it can see is its own.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

SUBNET = "192.0.2"
SPARE_NOTES = Path("/var/tmp/lockstep-farms-0")
"""Where a controller notes its farm if its own folder fails. No two nodes may share it."""
COVER_SPARE_NOTES = f"mount -t tmpfs -o mode=700 none {SPARE_NOTES}"
INSIDE = "LOCKSTEP_CHECK_INSIDE"


def enter_namespaces() -> None:
    """Starts this program again in new namespaces, under a shell that reaps orphans."""
    if INSIDE in os.environ:
        return
    unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    if os.geteuid() != 0:
        unshare.append("--map-root-user")
    # No proxy can be reached from in there.
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment |= {INSIDE: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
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
    def __init__(self, role: str, index: int, number: int, folder: Path, disk: Path | None = None) -> None:
        self.role = role
        self.name = f"{role}{index}"
        self.address = f"{SUBNET}.{number}"
        self.data = (disk or folder) / self.name
        self.old_data = self.data.with_suffix(".old")
        self.log = folder / f"{self.name}.log"
        self.command: list[str] = []
        self.env: dict[str, str] = {}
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
        run(COVER_SPARE_NOTES, *self.inside)
        run(f"ip link add {self.name} up master switch type veth peer name eth0 netns {self.anchor.pid}")
        for step in "link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up":
            run(f"ip {step}", *self.inside)

    def install(self, path: str, ending: bytes) -> None:
        """Gives it a system file of its own."""
        self.own(Path(path)).write_bytes(Path(path).read_bytes() + ending)
        self.cover(Path(path))

    def own(self, path: Path) -> Path:
        """Where it keeps what covers that path for it alone."""
        return self.data.with_name(f"{self.name}.{path.name}")

    def cover(self, path: Path) -> None:
        run(f"mount --bind {self.own(path)} {path}", *self.inside)

    def start(self) -> None:
        with self.log.open("ab") as log:
            # In the recorder's session, a paused node would get SIGHUP when the shell that started the recorder ends.
            env = os.environ | self.env | {"XDG_STATE_HOME": str(self.data.resolve() / "notes")}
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
