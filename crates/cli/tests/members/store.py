"""A store of every model, and a client that runs the workload: `store.py serve BUG`, `store.py MODEL`."""

import json
import socket
import sys
from collections import defaultdict
from typing import Any

from lockstep_guest import History, Operation, wait_for

keys: dict[str, Any] = defaultdict(lambda: None)
items: list[int] = []
balances = dict.fromkeys(range(8), 1000)


def apply(model: str, f: str, value: Any, key: str, is_lost: bool) -> object:
    if f == "txn":
        for step in value:
            if step[0] == "r":
                step[2] = keys[step[1]]
            elif not is_lost:
                keys[step[1]] = step[2] if step[0] == "w" else [*(keys[step[1]] or []), step[2]]
        return value
    if f == "poll":
        return list(enumerate(keys[key] or []))[value : value + 20]
    if f == "send":
        offset = len(keys[key] or [])
        keys[key] = keys[key] if is_lost else [*(keys[key] or []), value]
        return offset
    if f == "read":
        return {"register": keys[key], "set": items, "bank": balances}[model]
    if f == "dequeue":
        return items.pop(0) if items else None
    if f == "transfer":
        balances[value["from"]] -= value["amount"]
        balances[value["to"]] += 0 if is_lost else value["amount"]
    elif f == "cas" and keys[key] != value[0]:
        return False
    elif f in ("write", "cas") and not is_lost:
        keys[key] = value[1] if f == "cas" else value
    elif not is_lost:
        items.append(value)
    return True


def serve(loses_writes: bool) -> None:
    server = socket.create_server(("", 7000))
    for nth in range(sys.maxsize):
        with server.accept()[0] as link:
            model, f, value, key = json.loads(link.makefile().readline())
            link.sendall(json.dumps(apply(model, f, value, key, loses_writes and nth % 3 == 0)).encode())


def perform(node: str, operation: Operation) -> object:
    with socket.create_connection((node, 7000), timeout=1) as link:
        link.sendall(f"{json.dumps([sys.argv[1], *operation])}\n".encode())
        return json.load(link.makefile())


if sys.argv[1] == "serve":
    serve(sys.argv[2] == "true")
wait_for("the store", lambda: perform("db", Operation("txn", [["r", "x", None]])), ignoring=OSError)
history = History(model=sys.argv[1], failed_on=ConnectionRefusedError, recovers_within=2)
history.run(perform, ["db"], seconds=10, clients=3, rate=20, patience=10)
