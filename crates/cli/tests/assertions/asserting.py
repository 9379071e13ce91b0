"""Uses Antithesis's Python SDK. Its argument is the balance."""

import sys
import time

from antithesis.assertions import always, reachable, sometimes, unreachable  # type: ignore[import-untyped]
from antithesis.lifecycle import send_event  # type: ignore[import-untyped]
from antithesis.random import get_random  # type: ignore[import-untyped]

balance = int(sys.argv[1])
sometimes(False, "a retry works", {})
get_random()
time.sleep(10)
send_event("drew", {"number": str(get_random())})
sometimes(True, "a retry works", {})
always(balance >= 0, "no overdraft", {"balance": balance, "rate": float("nan"), "padding": "x" * 100_000})
if balance == 1:
    unreachable("a lone coin", {})
elif balance == 2:
    reachable("a pair", {})
time.sleep(10)
