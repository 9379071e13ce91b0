"""Runs a service and a task that outgrows its memory, and then takes away one of the service's clients."""

import json
import os
import subprocess
from typing import Any
from urllib.request import urlopen

from lockstep_guest import branch, fault, say, wait_for

CLIENTS = ["client0", "client1", "client2"]
SERVERS = ["server0", "server1", "server2"]


def get(path: str) -> Any:
    with urlopen(f"{os.environ['NOMAD_ADDR']}/v1/{path}", timeout=5) as response:
        return json.load(response)


def ready() -> set[str]:
    return {node["Name"] for node in get("nodes") if node["Status"] == "ready"}


def serves(client: str) -> bool:
    """Whether a task answers there. It is the first process of its own namespace."""
    try:
        with urlopen(f"http://{client}:8080", timeout=2) as response:
            page = response.read().decode()
    except OSError:
        return False
    assert page == f"{client} 1\n", page
    return True


def serving() -> set[str]:
    return set(filter(serves, CLIENTS))


def endings() -> list[Any]:
    tasks = (task for copy in get("job/greedy/allocations") for task in (copy["TaskStates"] or {}).values())
    return [event for task in tasks for event in task["Events"] if event["Type"] == "Terminated"]


wait_for("every client", lambda: ready() == set(CLIENTS), ignoring=OSError)
for job in "web", "greedy":
    subprocess.run(["nomad", "job", "run", "-detach", f"/app/{job}.hcl"], check=True)
wait_for("two copies of the service", lambda: len(serving()) == 2)
(ending,) = wait_for("the greedy task's end", endings)
assert ending["Signal"] == 9, ending
say("the greedy task was killed")

wait_for("the fork", branch)
lost, kept = sorted(serving())
(spare,) = set(CLIENTS) - {lost, kept}
if branch() == "power-loss":
    fault(kill=lost)
else:
    fault(partition=[[lost], [*SERVERS, kept, spare, "driver"]])
wait_for("a replacement", lambda: serving() == {kept, spare}, within=120)
assert lost not in ready()
say(f"{spare} serves in place of {lost}")

if branch() == "power-loss":
    fault(restart=lost)
else:
    fault(heal=True)
wait_for("the client's return, without its old task", lambda: lost in ready() and not serves(lost), within=180)
assert serving() == {kept, spare}
say(f"{lost} is back")
