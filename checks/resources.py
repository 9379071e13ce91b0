"""Measures what a farm on this machine holds when it has no work."""

import os
import re
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from client import Client, persist
from farm import Farm
from farm_rules import no_leak
from history import Crash, Fault, Resources
from nodes import processes
from stores import files_in, keys_in

SETTLE_SECONDS = 90
"""An agent offers an upload to its peers for a minute, and holds it open meanwhile."""
TRUNKS, TRUNK_KEYS, MOST_TRUNKS = "v1/snapshots/", "trunks-1/", 4096
HOLDER_KEYS = "holders-1/"
REVOCATION_KEY = re.compile("revoked-1/[0-9a-f]{64}")
"""One stays for each token that was revoked."""
REPEAT_SECONDS = 600
"""How long the manual says that deletions are repeated."""
NEWS_SECONDS = 2
"""For a failure to reach the leader's log."""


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
    """Only uploads, submitted episodes, and the stored base runs that the farm lists may stay in the object store."""
    stored = farm.store.sizes().keys()
    trunks = {
        key.replace(TRUNK_KEYS, TRUNKS) + ".sealed"
        for key in persist(lambda: keys_in(farm.store))
        if key.startswith(TRUNK_KEYS)
    }
    names = sorted(name for name in stored - trunks if re.match("v1/(?!files/).*/", name))
    found = [f"{len(names)} results are left, such as {names[:5]}"] if names else []
    return found + ([f"{len(trunks)} base runs are stored"] if len(trunks) > MOST_TRUNKS else [])


def is_pending_deletion(key: str) -> bool:
    """Such a key has the date until which its deletion is repeated."""
    found = re.match(r"deleted/(\d+)-", key)
    return found is not None and 0 <= int(found[1]) - time.time() <= REPEAT_SECONDS


def is_holder(key: str, uploads: set[str]) -> bool:
    """The farm notes each team that has an upload, for as long as it keeps that."""
    return key.startswith(HOLDER_KEYS) and key.split("/")[1] in uploads


def drain(client: Client, on: bool) -> None:
    """Hosts keep base runs on purpose, until they are drained."""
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
        amounts["disk"][node.name] = sum(files_in(node.data).values())
        for holder, pid in zip((node.name, f"{node.name}'s warden"), node.family(), strict=False):
            process = Path(f"/proc/{pid}")
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            amounts["descriptors"][holder] = len(os.listdir(process / "fd"))
            amounts["threads"][holder] = int(status["Threads"])
            amounts["mounts"][holder] = len((process / "mountinfo").read_text().splitlines())
            amounts["memory"][holder] = sum(int(status[key].split()[0]) * 1024 for key in ("RssAnon", "RssShmem"))
    # Uploads, and the episodes of each submission, are kept for at least a day.
    sizes = farm.store.sizes()
    amounts["disk"]["objects"] = sum(size for name, size in sizes.items() if not name.startswith(("v1/files", TRUNKS)))
    amounts["log"] = {"objects": sum(name.startswith("state/") for name in sizes)}
    keys = persist(lambda: keys_in(farm.store))
    uploads = {Path(name).stem for name in sizes if name.startswith("v1/files/")}
    kept = {key for key in keys if key.startswith(TRUNK_KEYS) or is_pending_deletion(key) or is_holder(key, uploads)}
    kept |= set(filter(REVOCATION_KEY.fullmatch, keys))
    # Why a host was closed is kept for as long as the verdicts that it may have swayed.
    kept |= {f"finding/{node.name}" for node in farm.agents}
    amounts["keys"] = dict.fromkeys(keys - kept, 1)
    return Resources(kind="resources", amounts=amounts, strays=found)


def panics(farm: Farm, faults: list[Fault]) -> Iterator[Crash]:
    """An attempt that a healthy object store fails has lost an object that was still in use."""
    outages = [(it["date"], it["date"] + it["seconds"] + NEWS_SECONDS) for it in faults if "store" in it["node"]]
    for node in farm.controllers + farm.agents:
        log = node.log.read_text("latin1")
        for found in re.finditer(r"panicked at|^(\S+) .*attempt lost.*object store failed", log, re.MULTILINE):
            date = datetime.fromisoformat(found[1]).timestamp() if found[1] else 0
            if not any(began < date < ended for began, ended in outages):
                yield Crash(kind="crash", node=node.name, text=log[found.start() :][:400])
