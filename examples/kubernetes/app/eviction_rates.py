"""Cuts the power of some of a zone's workers, and checks Kubernetes' rates of eviction over the next ten minutes.

Kubernetes evicts a lost node's pods by giving it a taint, which pods tolerate for five minutes.
https://kubernetes.io/docs/concepts/architecture/nodes/#rate-limits-on-eviction has the rates.
"""

import itertools
import time
from collections import Counter
from datetime import datetime
from typing import Any

from operations import get, ready

from lockstep_guest import branch, fault, say

WATCH_SECONDS = 600
TOLERATION_SECONDS = 300
# Nodes turn unready over one period of their leases. Until 55% of a zone have, it gets the normal rate.
EARLY_TAINTS = 2
# The zone, the share of its workers that is lost, and the seconds from one node's taint to the next.
CASES = {
    "a-whole-zone": ("small", 1.0, 10),
    "most-of-a-large-zone": ("large", 0.6, 100),
    "most-of-a-small-zone": ("small", 0.6, None),
}


def tainted_at(node: Any) -> float | None:
    taints = (it for it in node["spec"].get("taints", []) if it["effect"] == "NoExecute")
    return next((datetime.fromisoformat(it["timeAdded"]).timestamp() for it in taints), None)


def check_rate(times: list[float], lost: int, interval: int | None) -> None:
    gaps = [later - earlier for earlier, later in itertools.pairwise(times)]
    say(f"{len(times)} of {lost} lost nodes are tainted, at gaps of {gaps} s")
    if interval is None:
        assert len(times) <= EARLY_TAINTS, "evictions have not stopped"
    else:
        assert len(times) >= min(lost, WATCH_SECONDS // interval - 1), "too few nodes are tainted"
        assert all(abs(gap - interval) <= 1 for gap in gaps[EARLY_TAINTS:]), f"the gaps are not {interval} s"


def main() -> None:
    zone, share, interval = CASES[branch()]
    workers = ready("nodes", "--selector=!node-role.kubernetes.io/control-plane")
    before = Counter(pod["spec"]["nodeName"] for pod in ready("pods").values())
    assert before.keys() == workers.keys(), before
    in_zone = [
        name for name, node in workers.items() if node["metadata"]["labels"]["topology.kubernetes.io/zone"] == zone
    ]
    lost = in_zone[: round(len(in_zone) * share)]
    say(f"{len(lost)} of the {len(in_zone)} workers of the zone {zone} lose power")
    for name in lost:
        fault(kill=name)
    time.sleep(WATCH_SECONDS)

    now = time.time()
    taints = {node["metadata"]["name"]: at for node in get("nodes") if (at := tainted_at(node))}
    assert taints.keys() <= set(lost), "a node that runs is tainted"
    check_rate(sorted(taints.values()), len(lost), interval)
    evicted = Counter(pod["spec"]["nodeName"] for pod in get("pods") if "deletionTimestamp" in pod["metadata"])
    overdue = {name: now - at - TOLERATION_SECONDS for name, at in taints.items()}
    assert all(evicted[name] == before[name] for name, seconds in overdue.items() if seconds > 5), evicted
    assert all(name in overdue and overdue[name] > -5 for name in evicted), evicted
    stranded = sum(before[name] for name in lost if name not in evicted)
    serving = len(ready("pods"))
    say(f"{evicted.total()} pods were evicted, and {serving} serve")
    # One node's may be on their way.
    assert serving >= before.total() - stranded - max(before.values()), "the evicted pods were not replaced"


if __name__ == "__main__":
    main()
