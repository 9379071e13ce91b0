"""A farm on this machine: an object store, controllers and agents."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from client import REPLY_SECONDS, Client, Failed
from nodes import COVER_SPARE_NOTES, SPARE_NOTES, SUBNET, Node, run
from stores import Bucket, Folder, Store

HOST_FOLDER = Path("/usr/src")
"""A system folder that the farm's mount namespace covers, so that a host's files can change under its trunks."""
TOOLS = HOST_FOLDER / "tools"
"""It has the program `helper`. Each agent has its own copy, so that one can lack that."""
SLOWNESS = "LOCKSTEP_SLOWNESS_FILE"
STARVING = "LOCKSTEP_STARVING_FILE"
MISCOMPUTING = "LOCKSTEP_MISCOMPUTING_FILE"
"""With a build that has the tests' hooks, these three name the files by which an agent poses as sick."""
OWN_FILES = {"/etc/passwd": b"service%d:x:999:999::/:/bin/false\n", "/etc/ld.so.cache": b"%d"}
"""Each agent's copy of these has this at its end, with its number, as on hosts that are installed otherwise."""
NEW_FARM = time.strftime("--new-farm=%F")


class Farm:
    """A lone controller on a folder has only `--data`, as under `lockstep up`."""

    def __init__(
        self,
        binary: str,
        folder: Path,
        token: str,
        *,
        agents: int,
        cores: int | None,
        controllers: int,
        store: str,
        checkpoints: bool,
    ) -> None:
        # Without an address of its own, a bridge takes another whenever a port comes or goes.
        switch = "link add switch up address 02:00:00:00:00:02 type bridge"
        for step in "link set lo up", switch, f"address add {SUBNET}.1/24 dev switch":
            run(f"ip {step}")
        (folder / "host").mkdir()
        subprocess.run(["mount", "--bind", folder / "host", HOST_FOLDER], check=True)
        TOOLS.mkdir()
        shutil.copy("/bin/true", TOOLS / "helper")
        SPARE_NOTES.mkdir(mode=0o700, exist_ok=True)
        run(COVER_SPARE_NOTES)
        self.binary = binary
        self.folder = folder
        self.store: Store = Bucket(folder) if store == "s3" else Folder(folder)
        self._begin_another_farm(token)
        # A new leader flushes its marker file, and takeovers are timed, so the host's disk must have no part in that.
        (disk := folder / "controllers").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "none", disk], check=True)
        self.controllers = [Node("controller", index, 20 + index, folder, disk) for index in range(controllers)]
        self.agents = [Node("agent", index, 30 + index, folder) for index in range(agents)]
        self.nodes = self.store.nodes + self.controllers + self.agents
        self.servers = [f"https://{node.address}:7480" for node in self.controllers]

        for node in self.controllers:
            # More runs are replayed than usual, so that a host that computes wrongly is found within a round.
            node.env = self.store.env | {"LOCKSTEP_AUDIT": "10"}
            node.command = [binary, "controller", f"--token={token}", f"--data={node.data}"]
            node.command += [f"--listen={node.address}:7480", NEW_FARM]
            if controllers == 1 and store == "folder":
                (node.data / "objects").symlink_to(self.store.place)
            else:
                node.command += [f"--objects={self.store.place}"]
        for index, node in enumerate(self.agents):
            for path, ending in OWN_FILES.items():
                node.install(path, ending % 10**index)
            shutil.copytree(TOOLS, node.own(TOOLS))
            node.cover(TOOLS)
            node.env = {hook: str(node.own(Path(hook)).resolve()) for hook in (SLOWNESS, STARVING, MISCOMPUTING)}
            node.command = [binary, "agent", f"--token={token}", f"--data={node.data}", f"--name={node.name}"]
            node.command += [f"--server={','.join(self.servers)}", "--cache=64KiB"]
            node.command += [f"--cores={cores}"] if cores else []
            node.command += ["--checkpoint-every=3s"] if checkpoints else []
        for node in self.controllers + self.agents:
            node.start()

    def _begin_another_farm(self, token: str) -> None:
        """It has the same location and token. Its store is then set aside as `foreign`."""
        command = [self.binary, "controller", f"--token={token}", f"--objects={self.store.place}"]
        env = os.environ | self.store.env | {"XDG_STATE_HOME": str(self.folder.resolve() / "foreign")}
        deadline = time.monotonic() + REPLY_SECONDS
        with subprocess.Popen([*command, "--listen=127.0.0.1:7480", NEW_FARM], env=env) as controller:
            client = Client(self.binary, ["http://127.0.0.1:7480"], token)
            while (
                (said := client.readiness()) != "leading" and controller.poll() is None and time.monotonic() < deadline
            ):
                time.sleep(0.1)
            controller.kill()
        assert said == "leading", f"the other farm does not start: {said}"
        self.store.swap("foreign")

    def administer(self, *arguments: str, objects: str | None = None) -> None:
        """Runs a command that works on the object store itself."""
        command = [self.binary, *arguments, f"--objects={objects or self.store.place}"]
        done = subprocess.run(command, env=os.environ | self.store.env, capture_output=True, text=True, timeout=240)
        if done.returncode:
            raise Failed(f"{' '.join(arguments)} exited with {done.returncode}: {done.stderr}")
