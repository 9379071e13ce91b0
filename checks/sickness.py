"""Makes a living agent's host lack a program, pose as far slower, or have a disk that stalls."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from client import Client, Failed, persist
from farm import SLOWNESS, TOOLS, Farm
from nodes import Node

SIGNS = {"lack": "lacks", "slow-cpu": "has under a third", "stall": "has a disk that has stalled"}
"""How `hosts` must name each."""
STALL = "--inject=pwrite64,fsync,fdatasync,mkdir,mkdirat,unlinkat,rename,renameat:delay_enter=3600s"


def sicknesses(farm: Farm) -> list[str]:
    """Two hosts close none, and only a build with the tests' hooks can pose as slow."""
    can_pose = SLOWNESS.encode() in Path(farm.binary).read_bytes()
    return [it for it in SIGNS if it != "slow-cpu" or can_pose] if len(farm.agents) > 2 else []


def _await_hosts(client: Client, is_right: Callable[[dict[str, str | None]], bool], what: str) -> None:
    def attempt() -> None:
        hosts = client.call("GET", "/hosts")
        away = {host["name"]: host["state"] for host in hosts if host["state"] in ("silent", "lost")}
        if not is_right(found := {host["name"]: host.get("closed_because") for host in hosts} | away):
            raise Failed(f"{what}: {found}")

    persist(attempt)


@contextlib.contextmanager
def _stalled(node: Node) -> Iterator[None]:
    """Its guests are not traced, and nor are the threads that it starts meanwhile."""
    threads = [f"-p{task.name}" for task in Path(f"/proc/{node.process.pid}/task").iterdir()]
    with subprocess.Popen(["strace", "-qq", "-o/dev/null", STALL, *threads], stderr=subprocess.DEVNULL) as tracer:
        try:
            yield
        finally:
            tracer.kill()


def sicken(farm: Farm, client: Client, node: Node, action: str, seconds: float, use_helper: Callable[[], None]) -> None:
    """The farm must name the host, give right verdicts meanwhile, and open the host once it has recovered."""
    # Only a majority that answers can close a host.
    _await_hosts(client, lambda hosts: not any(hosts.values()), "a sound host is not open")
    helper, slowness = node.own(TOOLS) / "helper", Path(node.env[SLOWNESS])

    def is_named(hosts: dict[str, str | None]) -> bool:
        if action == "lack":
            use_helper()
        # An agent whose own work waits for its disk falls silent.
        return (hosts[node.name] or "").startswith((SIGNS[action], *(("silent", "lost") * (action == "stall"))))

    with contextlib.ExitStack() as stack:
        if action == "lack":
            stack.callback(helper.rename(helper.with_name("aside")).rename, helper)
        elif action == "slow-cpu":
            slowness.write_text("10")
            stack.callback(slowness.unlink)
        else:
            stack.enter_context(_stalled(node))
        _await_hosts(client, is_named, f"{node.name} is not closed for its fault, {action}")
        time.sleep(seconds)
    _await_hosts(client, lambda hosts: not hosts[node.name], f"{node.name} is not opened again")
