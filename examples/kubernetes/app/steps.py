"""What the drivers share."""

import sys
import time
from collections.abc import Callable
from typing import TypeVar

from kube import call

from lockstep_guest import wait_for

T = TypeVar("T")


def expect(what: str, between: tuple[int, int], probe: Callable[[], T | None]) -> T:
    """Waits until `probe` gives something, which must happen within these seconds from now."""
    began = time.monotonic()
    found = wait_for(what, probe, within=between[1], every=2)
    if time.monotonic() - began < between[0]:
        sys.exit(f"FAIL: {what}: sooner than {between[0]} s")
    return found


def wait_for_nodes(count: int) -> None:
    def all_nodes_take_pods() -> bool:
        nodes = call("GET", "/api/v1/nodes")["items"]
        return sum("taints" not in node["spec"] for node in nodes) == count

    expect(f"{count} nodes are ready", (0, 60), all_nodes_take_pods)
