"""The hunts' workload and check: clients add unique items, and in the end every acknowledged one must be there."""

import itertools
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from lockstep_guest import say, sleep_until

ADD_UNTIL_S = 70  # The episodes' faults are over by then.
CHECK_FROM_S = 90
CHECK_FOR_S = 60
PAUSE_S = 0.25

Add = Callable[[str], object]


def keep_adding(client: int, add: Add) -> set[str]:
    """Returns the items that were acknowledged. One whose `add` raises OSError may or may not be stored."""
    acknowledged = set()
    numbers = itertools.count()
    while time.monotonic() < ADD_UNTIL_S:
        item = f"{client}-{next(numbers)}"
        try:
            add(item)
            acknowledged.add(item)
        except OSError:
            pass
        time.sleep(PAUSE_S)
    return acknowledged


def problem_with(acknowledged: set[str], read: Callable[[], set[str]]) -> str | None:
    try:
        lost = acknowledged - read()
    except OSError as error:
        return f"nothing can be read: {error}"
    return f"lost {len(lost)} of {len(acknowledged)} acknowledged writes, such as {min(lost)}" if lost else None


def run(clients: Sequence[Add], read: Callable[[], set[str]]) -> None:
    """Only what stays wrong for a minute counts, so a system that is slow to catch up passes."""
    with ThreadPoolExecutor(len(clients)) as pool:
        acknowledged = set[str]().union(*pool.map(keep_adding, itertools.count(), clients))
    if not acknowledged:
        sys.exit("no write was acknowledged")
    sleep_until(CHECK_FROM_S)
    while problem := problem_with(acknowledged, read):
        if time.monotonic() > CHECK_FROM_S + CHECK_FOR_S:
            sys.exit(problem)
        time.sleep(20)
    say(f"all {len(acknowledged)} acknowledged writes are there")
