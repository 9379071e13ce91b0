"""Makes a living agent's host lack a program, have a disk that stalls, or pose as far slower, starved or wrong."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from client import Client, Failed, persist
from farm import MISCOMPUTING, SLOWNESS, STARVING, TOOLS, Farm
from nodes import Node

SIGNS = {"lack": "lacks", "slow-cpu": "has under a third", "stall": "has a disk that has stalled"}
SIGNS |= {"starve": "gives its clusters", "miscompute": "computes other results"}
"""How `hosts` must name each."""
HOOKS = {"slow-cpu": SLOWNESS, "starve": STARVING, "miscompute": MISCOMPUTING}
STALL = "--inject=pwrite64,fsync,fdatasync,mkdir,mkdirat,unlinkat,rename,renameat:delay_enter=3600s"


def sicknesses(farm: Farm) -> list[str]:
    """Two hosts close none, and only a build with the tests' hooks can pose as sick."""
    program = Path(farm.binary).read_bytes()
    return [it for it in SIGNS if HOOKS.get(it, "").encode() in program] if len(farm.agents) > 2 else []


def _await_hosts(
    client: Client, is_right: Callable[[dict[str, str | None]], bool], what: str, key: str = "closed_because"
) -> None:
    def attempt() -> None:
        hosts = client.call("GET", "/hosts")
        away = {host["name"]: host["state"] for host in hosts if host["state"] in ("silent", "lost")}
        if not is_right(found := {host["name"]: host.get(key) for host in hosts} | away):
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


def sicken(farm: Farm, client: Client, node: Node, action: str, seconds: float, probe: Callable[[str], None]) -> None:
    """The farm must name the host, give right verdicts meanwhile, and open the host once it has recovered.

    `probe` runs a batch on which a sickness shows.
    """
    # Only a majority that answers can close a host.
    _await_hosts(client, lambda hosts: not any(hosts.values()), "a healthy host is not open")
    helper = node.own(TOOLS) / "helper"

    def is_named(hosts: dict[str, str | None]) -> bool:
        if action in ("lack", "starve", "miscompute"):
            probe(action)
        # An agent whose own work waits for its disk falls silent.
        return (hosts[node.name] or "").startswith((SIGNS[action], *(("silent", "lost") * (action == "stall"))))

    with contextlib.ExitStack() as stack:
        if action == "lack":
            stack.callback(helper.rename(helper.with_name("aside")).rename, helper)
        elif action in HOOKS:
            (hook := Path(node.env[HOOKS[action]])).write_text("10")
            stack.callback(hook.unlink)
        else:
            stack.enter_context(_stalled(node))
        # A starved host gives right verdicts, and stays open.
        key = "doubt" if action == "starve" else "closed_because"
        _await_hosts(client, is_named, f"{node.name} is not named for its fault, {action}", key)
        time.sleep(seconds)

    def is_open(hosts: dict[str, str | None]) -> bool:
        # Only its operator can know that such a host is fixed.
        if action == "miscompute" and hosts[node.name]:
            client.call("PUT", f"/hosts/{node.name}/drain", {"drain": False})
        return not hosts[node.name]

    _await_hosts(client, is_open, f"{node.name} is not opened again")
