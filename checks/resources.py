"""Measures what a farm on this machine holds when it has no work."""

import contextlib
import os
import re
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from client import Client, persist
from farm import Farm, processes
from farm_rules import no_leak
from history import Crash, Resources

SETTLE_SECONDS = 90
"""An agent offers an upload to its peers for a minute, and holds it open meanwhile."""


def disk_bytes(folder: Path) -> int:
    total = 0
    for parent, folders, files in os.walk(folder):
        for name in folders + files:
            with contextlib.suppress(FileNotFoundError):
                total += os.lstat(f"{parent}/{name}").st_blocks * 512
    return total


def strays(farm: Farm, client: Client) -> list[str]:
    """An idle farm whose hosts are drained has no clusters, and no processes but its nodes and their wardens."""
    table = processes()
    mine = {1, os.getpid()}
    for node in farm.nodes:
        mine |= {node.process.pid, node.anchor.pid}
    agents = {node.process.pid for node in farm.agents}
    # The recorder's other children, such as the farm that runs the references, are not the farm's.
    others = [pid for pid, (parent, _) in table.items() if parent == os.getpid() and pid not in mine]
    for other in others:
        others += [pid for pid, (parent, _) in table.items() if parent == other]
    found = [
        f"process {pid} {name}, child of {parent}"
        for pid, (parent, name) in table.items()
        if pid not in mine and pid not in others and not (parent in agents and name == "lockstep-warden")
    ]
    hosts = persist(lambda: client.call("GET", "/hosts"))
    found += [f"host {host}" for host in hosts if host["clusters"] or host["state"] != "draining"]
    for kind in "clusters", "batches":
        found += [f"{kind}: {item['id']} {item['state']}" for item in persist(lambda: client.call("GET", f"/{kind}"))]  # noqa: B023
    return found + stray_results(farm)


def stray_results(farm: Farm) -> list[str]:
    """Only uploads and submitted episodes may stay in the object store."""
    folders = sorted(path for path in farm.objects.glob("v1/*/*") if path.parent.name != "files")
    names = [str(folder.relative_to(farm.objects)) for folder in folders]
    return [f"{len(names)} folders of results are left, such as {names[:5]}"] if names else []


def drain(client: Client, on: bool) -> None:
    """Hosts keep trunks on purpose, until they are drained."""
    for host in persist(lambda: client.call("GET", "/hosts")):
        persist(lambda: client.call("PUT", f"/hosts/{host['name']}/drain", {"drain": on}))  # noqa: B023


def settle(farm: Farm, client: Client, first: Resources | None) -> Resources:
    """A leak is what stays. Clean-up takes a moment, and pools of threads and connections shrink only when idle."""
    drain(client, True)
    deadline = time.monotonic() + SETTLE_SECONDS
    while True:
        now = measure(farm, client)
        leaks = any(no_leak(now, first or now))
        if not leaks or time.monotonic() > deadline:
            if leaks:
                print_descriptors(farm)
            drain(client, False)
            return now
        time.sleep(0.5)


def print_descriptors(farm: Farm) -> None:
    """A count does not say what has leaked, and the farm is gone by the time that somebody reads it."""
    for node in farm.controllers + farm.agents:
        subprocess.run(["ls", "-l", f"/proc/{node.process.pid}/fd"], check=False)
        subprocess.run([*node.inside, "ss", "--tcp", "--numeric", "--processes", "--options"], check=False)


def measure(farm: Farm, client: Client) -> Resources:
    found = strays(farm, client)
    amounts: dict[str, dict[str, int]] = {"descriptors": {}, "threads": {}, "mounts": {}, "memory": {}, "disk": {}}
    for node in farm.controllers + farm.agents:
        amounts["disk"][node.name] = disk_bytes(node.data)
        for holder, pid in zip((node.name, f"{node.name}'s warden"), node.family(), strict=False):
            process = Path(f"/proc/{pid}")
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            amounts["descriptors"][holder] = len(os.listdir(process / "fd"))
            amounts["threads"][holder] = int(status["Threads"])
            amounts["mounts"][holder] = len((process / "mountinfo").read_text().splitlines())
            amounts["memory"][holder] = sum(int(status[key].split()[0]) * 1024 for key in ("RssAnon", "RssShmem"))
    # Uploads, and the episodes of each submission, are kept for at least a day.
    amounts["disk"]["objects"] = disk_bytes(farm.objects) - disk_bytes(farm.objects / "v1/files")
    if farm.etcds:
        command = ["etcdctl", f"--endpoints={farm.store}", "get", "", "--prefix", "--keys-only"]
        keys = subprocess.check_output(command, text=True).split()
        amounts["keys"] = dict.fromkeys(keys, 1)
    return Resources(kind="resources", amounts=amounts, strays=found)


def panics(farm: Farm) -> Iterator[Crash]:
    """No fault touches the object store, so an attempt that it fails has lost an object that was still in use."""
    for node in farm.controllers + farm.agents:
        for found in re.finditer(r"panicked at|attempt lost.*object store failed", log := node.log.read_text("latin1")):
            yield Crash(kind="crash", node=node.name, text=log[found.start() :][:400])
