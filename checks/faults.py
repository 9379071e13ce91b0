"""Kills, pauses, cuts off and restarts the nodes of a farm on this machine, and makes its object store fail."""

import contextlib
import random
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import backups
from client import Client, Failed, persist
from farm import Farm
from farm_rules import REFUSALS
from history import Crash, Entry, Fault, Takeover
from nodes import Node
from resources import TRUNKS
from sickness import SIGNS, sicken, sicknesses
from stores import INJECTIONS, Folder
from wrong_stores import swap_in

LONG_SECONDS = (11, 16)
"""Longer than the 10 s after which a silent host is lost."""
LEASE_SECONDS = 5
"""Longer than the 4 s after which a silent leader is replaced."""
PATIENCE_SECONDS = 30
"""A takeover that is late is still timed, up to this."""
NOTICE_SECONDS = 60
"""An agent that is told to stop exits by then."""
STORE = "store0"


class Kind(NamedTuple):
    action: str
    targets: list[str]
    """It strikes one of these."""
    spared: list[str] = []
    """No other fault strikes these meanwhile."""


def possible_faults(farm: Farm, with_sickness: bool) -> list[Kind]:
    """The first agent and the first of several controllers are never killed, so that their leaks add up."""
    agents, controllers, buckets = ([it.name for it in of] for of in (farm.agents, farm.controllers, farm.store.nodes))
    kinds = [Kind(action, names) for names in (agents, controllers, buckets) for action in ("pause", "cut")]
    kinds += [Kind("freeze", agents), Kind("backup", [STORE]), Kind("restore-as-it-is", [STORE])]
    kinds += [
        Kind(action, names[1:]) for names in (agents, controllers) for action in ("kill", "empty-disk", "old-disk")
    ]
    # strace must outlive what it traces.
    kinds += [Kind(mode, [STORE], controllers[:1] if mode in INJECTIONS else []) for mode in farm.store.modes]
    kinds += [Kind(action, [STORE], controllers) for action in (*REFUSALS, "restore")]
    kinds += [Kind("cut-from-store", names, [STORE]) for names in (controllers, agents if buckets else [])]
    if len(controllers) == 1:
        kinds.append(Kind("kill", controllers))
    else:
        kinds += [
            Kind(action, ["leader"], [STORE, *controllers]) for action in ("kill", "terminate", "cut", "cut-from-store")
        ]
        kinds.append(Kind("pause", ["controllers"], controllers))
    kinds += [Kind("terminate", agents[1:]), Kind("spoil-trunks", [STORE])]
    kinds += [Kind(action, agents, agents) for action in sicknesses(farm) if with_sickness]
    # A controller that remembers nothing would rightly begin a farm where the folder is missing.
    for index, kind in enumerate(kinds):
        if not buckets and (kind.action, kind.targets) in (("down", [STORE]), ("empty-disk", controllers[1:])):
            kinds[index] = kind._replace(spared=["memory of the farm"])
    return [kind for kind in kinds if kind.targets]


class Faults:
    """Goes through every kind of fault in a random order, again and again. Two may be in force at once."""

    def __init__(
        self,
        farm: Farm,
        client: Client,
        trivial: Path,
        only: str,
        long_share: float,
        draw: random.Random,
        emit: Callable[[Entry], None],
        probe: Callable[[str], None],
        with_sickness: bool,
    ) -> None:
        self.farm = farm
        self.client = client
        self.trivial = trivial
        self.long_share = long_share
        self.draw = draw
        self.emit = emit
        self.probe = probe
        self.nodes = {node.name: node for node in farm.nodes}
        self.lock = threading.Lock()
        self.busy: set[str] = set()
        kinds = possible_faults(farm, with_sickness)
        self.kinds = [kind for kind in kinds if re.search(only, f"{kind.action} {kind.targets[0]}")]
        self.order = self._order()
        self.begun = 0

    def _order(self) -> Iterator[Kind]:
        while True:
            yield from self.draw.sample(self.kinds, len(self.kinds))

    def tried_every_kind(self) -> bool:
        return self.begun >= len(self.kinds)

    def strike(self, mean_gap_seconds: float) -> None:
        time.sleep(self.draw.uniform(0, 2 * mean_gap_seconds))
        with self.lock:
            kind = next(self.order)
            self.begun += 1
        with self._taking(kind) as target:
            for name in self.nodes.keys() & {target, *kind.spared}:
                self.revive(self.nodes[name])
            seconds = self.draw.uniform(*(LONG_SECONDS if self.draw.random() < self.long_share else (0.1, 2)))
            fault = Fault(kind="fault", node=target, action=kind.action, date=time.time(), seconds=seconds)
            if target != STORE:
                self.emit(fault)
            if target == "leader":
                self._depose(kind.action)
            elif target == "controllers":
                # Each wakes to a lease that has run out, so they race.
                with contextlib.ExitStack() as stack:
                    for node in self.farm.controllers:
                        stack.enter_context(self._inflicting(node, kind.action))
                    time.sleep(LEASE_SECONDS)
            elif kind.action in SIGNS:
                sicken(self.farm, self.client, self.nodes[target], kind.action, seconds, self.probe)
            elif target == STORE and kind.action not in ("pause", "cut"):
                self._strike_store(kind.action, seconds)
            else:
                with self._inflicting(self.nodes[target], kind.action):
                    time.sleep(seconds)
            if target == STORE:
                self.emit(fault | {"seconds": time.time() - fault["date"]})

    def revive(self, node: Node) -> None:
        """No fault is a reason for a node to end by itself."""
        if (code := node.process.poll()) is not None:
            self.emit(Crash(kind="crash", node=node.name, text=f"exit {code}: {node.log.read_text()[-500:]}"))
            node.start()

    @contextlib.contextmanager
    def _taking(self, kind: Kind) -> Iterator[str]:
        while True:
            with self.lock:
                free = [name for name in kind.targets if name not in self.busy]
                if free and self.busy.isdisjoint(kind.spared):
                    taken = {target := self.draw.choice(free), *kind.spared}
                    self.busy |= taken
                    break
            time.sleep(0.1)
        try:
            yield target
        finally:
            with self.lock:
                self.busy -= taken

    def _leaders(self, but: Node | None = None) -> list[Node]:
        controllers = zip(self.farm.controllers, self.farm.servers, strict=True)
        return [node for node, url in controllers if node is not but and self.client.only(url).readiness() == "leading"]

    def _leader(self) -> Node:
        if len(leaders := self._leaders()) != 1:
            raise Failed(f"{len(leaders)} controllers lead")
        return leaders[0]

    def _depose(self, action: str) -> None:
        """The fault lasts until another controller leads."""
        while (node := persist(self._leader)) is self.farm.controllers[0] and action in ("kill", "terminate"):
            self._depose("pause")
        with self._inflicting(node, action) as written:
            began = time.monotonic()
            while (seconds := time.monotonic() - began) < PATIENCE_SECONDS and not self._leaders(but=node):
                time.sleep(0.1)
        renews = action == "cut" and isinstance(self.farm.store, Folder)
        self.emit(
            Takeover(kind="takeover", node=node.name, action=action, renews=renews, seconds=seconds, written=written)
        )

    def _strike_store(self, action: str, seconds: float) -> None:
        if action in REFUSALS:
            self.emit(swap_in(self.farm, self.client, action, self.trivial))
        elif action == "spoil-trunks":
            for name in self.farm.store.sizes():
                if name.startswith(TRUNKS):
                    self.farm.store.spoil(name)
        elif action == "backup":
            backups.check_backup(self.farm)
        elif action == "restore":
            backups.replace_store(self.farm)
        elif action == "restore-as-it-is":
            self.farm.administer("restore", "--as-it-is")
        else:
            with self.farm.store.failing(action, self.farm.controllers):
                time.sleep(seconds + (LEASE_SECONDS if action in ("late", "full") else 1))

    @contextlib.contextmanager
    def _inflicting(self, node: Node, action: str) -> Iterator[list[str]]:
        if action in ("pause", "freeze"):
            pids = node.family() if action == "freeze" else [node.process.pid]
            node.signal(pids, signal.SIGSTOP)
            yield []
            node.signal(pids, signal.SIGCONT)
        elif action == "cut":
            node.plug(False)
            yield []
            node.plug(True)
        elif action == "terminate":
            node.process.terminate()
            if code := node.process.wait(NOTICE_SECONDS + PATIENCE_SECONDS):
                self.emit(Crash(kind="crash", node=node.name, text=f"exit {code} after SIGTERM"))
            yield []
            node.start()
        elif action == "cut-from-store":
            with self.farm.store.hidden_from(node) as written:
                yield written
        else:
            if action == "old-disk" and not node.old_data.exists():
                node.copy_disk()
                time.sleep(1)
            elif action == "kill":
                node.copy_disk()
            node.kill()
            yield []
            if action != "kill":
                node.replace_disk(old=action == "old-disk")
            node.start()
