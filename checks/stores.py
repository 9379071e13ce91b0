"""A farm's object store, as a folder or a bucket, and the ways in which each fails."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from client import Failed, persist
from history import Json
from nodes import Node, run

RENAMES = "rename,renameat,renameat2,link,linkat"
INJECTIONS = {
    "slow": "fsync:delay_enter=300ms",
    "late": f"{RENAMES},unlink,unlinkat:delay_enter=6s",
    "errors": f"{RENAMES}:error=EIO:when=1+2",
    # The second flush of a write is its folder's, so the object is there by then.
    "lost-answers": "fsync:error=EIO:when=2+3",
}
"""What strace does to a controller's calls, as a file server might."""


def files_in(folder: Path) -> dict[str, int]:
    """Each name beneath it, with its bytes on disk."""
    sizes = {}
    for parent, folders, files in os.walk(folder):
        for name in folders + files:
            with contextlib.suppress(FileNotFoundError):
                sizes[os.path.relpath(f"{parent}/{name}", folder)] = os.lstat(f"{parent}/{name}").st_blocks * 512
    return sizes


class Folder:
    """It has a disk of its own. Make it before the nodes, whose mounts are copies."""

    modes = (*INJECTIONS, "down", "full")

    def __init__(self, folder: Path) -> None:
        self.disk = (folder / "store").resolve()
        self.disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "none", self.disk], check=True)
        self.objects = self.disk / "objects"
        self.objects.mkdir()
        self.place = str(self.objects)
        self.env: dict[str, str] = {}
        self.nodes: list[Node] = []

    def sizes(self) -> dict[str, int]:
        return files_in(self.objects)

    def read(self, name: str) -> bytes:
        try:
            return (self.objects / name).read_bytes()
        except FileNotFoundError as error:
            raise Failed(str(error)) from None

    def spoil(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError), (self.objects / name).open("r+b") as file:
            file.seek(file.seek(0, os.SEEK_END) // 2)
            file.write(b"spoilt")

    def copy(self, name: str) -> None:
        subprocess.run(["cp", "-a", self.objects, self.disk / name], stderr=subprocess.DEVNULL, check=False)

    def swap(self, name: str) -> None:
        """Exchanges its contents with those of this name, which are at first none."""
        (self.disk / name).mkdir(exist_ok=True)
        aside = self.objects.rename(self.disk / "aside")
        (self.disk / name).rename(self.objects)
        aside.rename(self.disk / name)

    def drop(self, name: str) -> list[str]:
        names = list(files_in(self.disk / name))
        shutil.rmtree(self.disk / name)
        return names

    @contextlib.contextmanager
    def hidden_from(self, node: Node) -> Iterator[list[str]]:
        """The node sees a bare mount point. The list gets what it has written there."""
        bare, written = self.disk / f"bare-{node.name}", list[str]()
        bare.mkdir()
        subprocess.run([*node.inside, "mount", "--bind", bare, self.objects], check=True)
        yield written
        subprocess.run([*node.inside, "umount", "--lazy", self.objects], check=True)
        written += self.drop(bare.name)

    @contextlib.contextmanager
    def failing(self, mode: str, controllers: list[Node]) -> Iterator[None]:
        if mode == "down":
            aside = self.objects.rename(self.disk / "aside")
            yield
            aside.rename(self.objects)
        elif mode == "full":
            size, filler = shutil.disk_usage(self.disk).total, self.disk / "filler"
            resize = ["mount", str(self.disk), "-o"]
            subprocess.run([*resize, f"remount,size={shutil.disk_usage(self.disk).used + (64 << 20)}"], check=True)
            subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M"], stderr=subprocess.DEVNULL, check=False)
            yield
            filler.unlink()
            subprocess.run([*resize, f"remount,size={size}"], check=True)
        else:
            command = ["strace", "-fqq", "-o/dev/null", f"--inject={INJECTIONS[mode]}"]
            command += [f"--trace={INJECTIONS[mode].split(':')[0]}", *(f"-p{it.process.pid}" for it in controllers)]
            with subprocess.Popen(command) as tracer:
                yield
                assert tracer.poll() is None, "strace has given up"
                # If it were asked to end, it would wait for ever for a controller that was killed during a delay.
                tracer.kill()


class Bucket:
    modes = ("slow", "late", "errors", "lost-answers", "torn", "down", "full")
    PORT = 9000

    def __init__(self, folder: Path) -> None:
        self.node = Node("store", 0, 10, folder)
        self.nodes = [self.node]
        self.place = "s3://farm/p"
        self.env = {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "us-east-1"}
        self.env |= {"AWS_ENDPOINT": f"http://{self.node.address}:{self.PORT}", "AWS_ALLOW_HTTP": "true"}
        here = Path(__file__).resolve().parent
        self.node.command = [sys.executable, "-B", str(here / "faulty_s3.py"), self.node.address, str(self.PORT)]
        self.node.env = {"PYTHONPATH": str(here.with_name("reproducers"))}
        self.node.start()
        persist(self.sizes)

    def _ask(self, method: str, path: str) -> bytes:
        with contextlib.closing(http.client.HTTPConnection(self.node.address, self.PORT)) as connection:
            try:
                connection.request(method, path)
                response = connection.getresponse()
            except OSError as error:
                raise Failed(str(error)) from None
            if response.status != 200:
                raise Failed(f"{response.status} for {path}")
            return response.read()

    def control(self, order: str) -> Json:
        return json.loads(self._ask("CONTROL", f"/{order}"))

    def sizes(self) -> dict[str, int]:
        return {key.removeprefix("p/"): size for key, size in self.control("sizes").items()}

    def read(self, name: str) -> bytes:
        return self._ask("GET", f"/farm/p/{name}")

    def spoil(self, name: str) -> None:
        self.control(f"spoil/p/{name}")

    def copy(self, name: str) -> None:
        self.control(f"copy/{name}")

    def swap(self, name: str) -> None:
        self.control(f"swap/{name}")

    def drop(self, name: str) -> list[str]:
        return list(self.control(f"drop/{name}"))

    @contextlib.contextmanager
    def hidden_from(self, node: Node) -> Iterator[list[str]]:
        """The node's packets to it vanish."""
        run(f"ip neighbour replace {self.node.address} lladdr 02:00:00:00:00:01 dev eth0", *node.inside)
        yield []
        run(f"ip neighbour delete {self.node.address} dev eth0", *node.inside)

    @contextlib.contextmanager
    def failing(self, mode: str, controllers: list[Node]) -> Iterator[None]:
        self.control(f"mode/{mode}")
        yield
        self.control("mode/")


Store = Folder | Bucket


def keys_in(store: Store) -> set[str]:
    """Those of the farm's state. Nothing outside lists them, so this alone knows a stored format."""

    def read(name: str) -> Json:
        return json.loads(store.read(name).partition(b"\n")[2])

    names = sorted(name for name in store.sizes() if "#" not in name)
    snapshot = read([name for name in names if name.startswith("state/snapshot-")][-1])
    keys = set(snapshot["records"])
    for name in (it for it in names if it.startswith("state/entry-") and int(it.split("-")[1]) > snapshot["entry"]):
        for ((verb, what),) in map(dict.items, read(name).get("writes", [])):
            if verb == "Put":
                keys.add(what[0])
            elif verb == "Delete":
                keys.discard(what)
            else:
                keys = {key for key in keys if not what["start"] <= key < what["end"]}
    return keys
