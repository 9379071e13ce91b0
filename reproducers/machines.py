"""Machines on one switch, each a network namespace, for a reproducer that runs in a namespace of its own."""

import json
import os
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from nodes import BINARY, Farm, until

HANG_SECONDS = 300


def ip(line: str, inside: Sequence[str] = ()) -> None:
    subprocess.run([*inside, "ip", *line.split()], check=True)


def make_switch(farm: Farm, *controllers: int) -> None:
    """Also makes a store, `objects`, and an episode, `e.toml`."""
    ip("link set lo up")
    ip("link add switch up address 02:00:00:00:00:02 type bridge")
    ip("address add 192.0.2.1/24 dev switch")
    farm.env["LOCKSTEP_SERVER"] = ",".join(f"https://192.0.2.{number}:7480" for number in controllers)
    os.mkdir("objects")
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\nmemory = "16MiB"\n')


def machine(farm: Farm, number: int) -> list[str]:
    """Gives the words that run a command there."""
    anchor = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    farm.started.append(anchor)
    assert anchor.stdin and anchor.stdout
    anchor.stdin.write(b"\n")
    anchor.stdout.readline()
    inside = ["nsenter", f"--target={anchor.pid}", "--net"]
    ip(f"link add name m{number} up master switch type veth peer name eth0 netns {anchor.pid}")
    for step in "link set lo up", f"address add 192.0.2.{number}/24 dev eth0", "link set eth0 up":
        ip(step, inside)
    return inside


def node(farm: Farm, inside: list[str], role: str, name: str, *flags: str) -> subprocess.Popen[bytes]:
    env = farm.env | {"XDG_STATE_HOME": f"{farm.folder}/notes-{name}", "TOKIO_WORKER_THREADS": "3"}
    if not farm.has_begun:
        farm.has_begun, env["LOCKSTEP_NEW_FARM"] = True, time.strftime("%F")
    words = [*inside, BINARY, role, "--data", name, *(["--name", name] if role == "agent" else []), *flags]
    farm.started.append(subprocess.Popen(words, env=env, stdin=subprocess.DEVNULL))
    return farm.started[-1]


def ask(farm: Farm, *words: str, seconds: int = 5) -> list[Any]:
    """Gives nothing for any failure."""
    ran = farm.command(*words, "--json", seconds=seconds)
    return [] if ran.returncode else [json.loads(line) for line in ran.stdout.splitlines()]


def await_hosts(farm: Farm, count: int) -> None:
    until(lambda: [it["state"] for it in ask(farm, "hosts")] == ["up"] * count, HANG_SECONDS, "the hosts")
