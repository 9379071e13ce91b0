"""Kills, pauses, cuts off and restarts the nodes of a farm on this machine."""

import random
import signal
import threading
import time
from collections.abc import Callable, Iterator

from farm import Farm, Node
from history import Crash, Entry, Fault

LONG_SECONDS = (11, 16)
"""Longer than the 10 s after which a silent host is lost."""
FORGETFUL_SECONDS = 5
"""How long an etcd member that has lost data is left to answer, and how much a backup of etcd lacks."""


def possible_faults(farm: Farm) -> list[tuple[list[Node], str]]:
    """The first agent and the first of several controllers are never killed, so that their leaks add up.

    The embedded store's disk is left alone, since it is the only copy.
    """
    faults = [(nodes, action) for nodes in (farm.agents, farm.controllers, farm.etcds) for action in ("pause", "cut")]
    faults += [(farm.agents, "freeze"), (farm.etcds, "every-backed-up-disk"), (farm.etcds, "every-empty-disk")]
    for action in "kill", "empty-disk", "old-disk":
        faults += [(farm.agents[1:], action), (farm.controllers[1:], action), (farm.etcds, action)]
    if not farm.etcds:
        faults.append((farm.controllers, "kill"))
    return [(nodes, action) for nodes, action in faults if nodes]


class Faults:
    """Goes through every kind of fault in a random order, again and again. Two may be in force at once."""

    def __init__(self, farm: Farm, long_share: float, draw: random.Random, emit: Callable[[Entry], None]) -> None:
        self.farm = farm
        self.long_share = long_share
        self.draw = draw
        self.emit = emit
        self.lock = threading.Lock()
        self.busy: set[str] = set()
        self.kinds = possible_faults(farm)
        self.order = self._order()
        self.begun = 0

    def _order(self) -> Iterator[tuple[list[Node], str]]:
        while True:
            yield from self.draw.sample(self.kinds, len(self.kinds))

    def tried_every_kind(self) -> bool:
        return self.begun >= len(self.kinds)

    def strike(self, mean_gap_seconds: float) -> None:
        time.sleep(self.draw.uniform(0, 2 * mean_gap_seconds))
        with self.lock:
            nodes, action = next(self.order)
            self.begun += 1
        # Raft allows for no loss of data, so the other members are left alone until etcd is whole again.
        taken = self._take(nodes, every=nodes is self.farm.etcds and action.endswith("disk"))
        node = taken[0]
        try:
            for each in taken:
                self.revive(each)
            seconds = self.draw.uniform(*(LONG_SECONDS if self.draw.random() < self.long_share else (0.1, 2)))
            self._inflict(node, action, seconds)
        finally:
            with self.lock:
                self.busy -= {node.name for node in taken}

    def revive(self, node: Node) -> None:
        """No fault is a reason for a node to end by itself."""
        if (code := node.process.poll()) is not None:
            self.emit(Crash(kind="crash", node=node.name, text=f"exit {code}: {node.log.read_text()[-500:]}"))
            node.start()

    def _take(self, nodes: list[Node], every: bool) -> list[Node]:
        while True:
            with self.lock:
                free = [node for node in nodes if node.name not in self.busy]
                if len(free) >= (count := len(nodes) if every else 1):
                    taken = self.draw.sample(free, count)
                    self.busy |= {node.name for node in taken}
                    return taken
            time.sleep(0.1)

    def _inflict(self, node: Node, action: str, seconds: float) -> None:
        self.emit(Fault(kind="fault", node=node.name, action=action, date=time.time(), seconds=seconds))
        if action in ("pause", "freeze"):
            pids = node.family() if action == "freeze" else [node.process.pid]
            node.signal(pids, signal.SIGSTOP)
            time.sleep(seconds)
            node.signal(pids, signal.SIGCONT)
        elif action == "cut":
            node.plug(False)
            time.sleep(seconds)
            node.plug(True)
        elif action == "every-backed-up-disk":
            self.farm.back_up_etcd()
            time.sleep(FORGETFUL_SECONDS + seconds)
            self.farm.renew_etcd(old=True)
        elif action == "every-empty-disk":
            self.farm.renew_etcd(old=False)
        else:
            if action == "old-disk" and not node.old_data.exists():
                node.copy_disk()
                time.sleep(1)
            elif action == "kill" and node.role != "etcd":
                node.copy_disk()
            node.kill()
            time.sleep(seconds)
            if action != "kill":
                node.replace_disk(old=action == "old-disk")
            node.start()
            if action != "kill" and node.role == "etcd":
                time.sleep(FORGETFUL_SECONDS)
                if not self.farm.rejoin(node):
                    self._inflict(node, "every-empty-disk", 0)
