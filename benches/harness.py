"""What the benchmarks share: their flags, building guests' programs, running episodes and starting a farm."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
GUESTS = REPOSITORY / "benches/guests"
# What `examples/kubernetes/build.sh` makes.
EXAMPLES_IMAGES = f"--images={REPOSITORY}/examples/kubernetes/build/images"
# The sizes and the 120 s of `control-planes.toml` at 0ff946fc, so that figures compare. The test starts at 90 s.
BOOT_ONLY = """limit = '15m'
kubernetes = { control_planes = 3, workers = 2, worker_cpus = 1, worker_memory = '1GiB' }
test.command = ['sleep', '30']
"""
NODE_IMAGES = "lockstep/kubernetes/images"


def flags(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    release = str(REPOSITORY / "target/release/lockstep")
    parser.add_argument("--lockstep", type=os.path.abspath, default=release, help="default: the release build")
    return parser


def member(name: str, command: list[str], files: dict[str, str] | None = None, **more: Any) -> str:
    """A `[[member]]` of an episode file."""
    keys = {"name": name, "command": command, **more}
    keys |= {f"files.{json.dumps(path)}": source for path, source in (files or {}).items()}
    return "[[member]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def episode_text(episode: dict[str, Any]) -> str:
    def toml(value: object) -> str:
        if isinstance(value, dict):
            return "{" + ", ".join(f"{json.dumps(key)} = {toml(inner)}" for key, inner in value.items()) + "}"
        return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)

    return "".join(f"{key} = {toml(value)}\n" for key, value in episode.items())


def use_one_core() -> int:
    """Confines this process, and all that it starts, to the core that it returns."""
    core = max(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {core})
    return core


def descendants(pid: int) -> Iterator[int]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, children.read_text().split()):
            yield child
            yield from descendants(child)


def memory_kib(pid: int, share: str = "Pss") -> int:
    """A process's page tables, and its share of what it maps: of everything, or with `Pss_Anon` of anonymous pages."""
    try:
        text = Path(f"/proc/{pid}/smaps_rollup").read_text() + Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):  # It has just ended.
        return 0
    return sum(int(line.split()[1]) for line in text.splitlines() if line.startswith((f"{share}:", "VmPTE:")))


def new_cache(folder: Path) -> str:
    """One that is empty but for the user's images of Kubernetes nodes, which a host builds once a month at most."""
    own = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", NODE_IMAGES)
    if not (link := folder / NODE_IMAGES).is_symlink():
        own.mkdir(parents=True, exist_ok=True)
        link.parent.mkdir(parents=True, exist_ok=True)
        link.symlink_to(own)
    return str(folder)


def build_node_image(binary: str) -> None:
    """So that no timed run has to."""
    with scratch_for(binary) as scratch:
        scratch.run("duration = '1ms'\nfork_at = '0s'\n[kubernetes]")


@dataclass
class Scratch:
    """A temporary folder in which `lockstep` runs."""

    binary: str
    folder: Path
    env: dict[str, str] = field(default_factory=lambda: os.environ | {"LOCKSTEP_SERVER": ""})

    def __post_init__(self) -> None:
        self.env = self.env | {"XDG_CACHE_HOME": new_cache(self.folder / "cache")}

    def lockstep(self, *args: object) -> str:
        """No temporary farm starts from an earlier one's base run."""
        shutil.rmtree(self.folder / "cache/lockstep/trunks-v1", ignore_errors=True)
        return subprocess.check_output([self.binary, *map(str, args)], cwd=self.folder, env=self.env, text=True)

    def write(self, episode: str, name: str = "episode") -> str:
        (self.folder / f"{name}.toml").write_text(episode)
        return f"{name}.toml"

    def run(self, episode: str, *args: object) -> Any:
        """Runs an episode that must pass, and gives its report."""
        return json.loads(self.lockstep("run", self.write(episode), "--json", *args))

    def stdout(self, name: str) -> str:
        """What a member printed in the last run."""
        return (self.folder / f"out/episode/{name}.stdout").read_text()

    def compile(self, source: str, *args: str) -> Path:
        """Builds a C or Go file of `guests/` into this folder."""
        program = self.folder / Path(source).stem
        compiler = ["env", "CGO_ENABLED=0", "go", "build"] if source.endswith(".go") else ["cc", "-O2", "-pthread"]
        subprocess.run([*compiler, *args, "-o", program, GUESTS / source], check=True)
        return program

    @contextmanager
    def farm(self, hosts: int = 1) -> Iterator[tuple["Scratch", int]]:
        """Starts a farm in `farm/`. Gives this folder with its commands pointed at the farm, and its process id."""
        command = [self.binary, "up", "--json", "--hosts", str(hosts), "--data", str(self.folder / "farm")]
        with subprocess.Popen(command, env=self.env, stdout=subprocess.PIPE) as up:
            try:
                ready = json.loads(next(iter(up.stdout or [])))
                farm = {"LOCKSTEP_SERVER": ready["server"], "LOCKSTEP_TOKEN": ready["token"]}
                yield replace(self, env=self.env | farm), up.pid
            finally:
                up.terminate()

    @contextmanager
    def machines(self, shares: list[list[int]], *agent_flags: str) -> Iterator["Scratch"]:
        """A farm with an agent on each share of the cores. Agents whose cores differ count as different machines."""
        with self.farm(hosts=0) as (farm, _), ExitStack() as agents:
            for index, cores in enumerate(shares):
                command = ["taskset", "-c", ",".join(map(str, cores)), farm.binary, "agent", "--name", f"h{index}"]
                command += ["--data", f"h{index}", "--listen", "127.0.0.1:0", *agent_flags]
                log = agents.enter_context((farm.folder / f"h{index}.log").open("w"))
                agent = subprocess.Popen(command, cwd=farm.folder, env=farm.env, stderr=log)
                agents.callback(agents.enter_context(agent).terminate)
            while farm.lockstep("hosts").count(" up ") < len(shares):
                time.sleep(0.1)
            yield farm


@contextmanager
def scratch_for(binary: str) -> Iterator[Scratch]:
    with tempfile.TemporaryDirectory() as folder:
        scratch = Scratch(binary, Path(folder))
        yield replace(scratch, env=scratch.env | {"XDG_STATE_HOME": folder, "LOCKSTEP_NEW_FARM": time.strftime("%F")})
