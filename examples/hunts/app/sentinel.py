"""Each client asks its own sentinel for the master, and adds to a set there. The sentinels are the arguments."""

import socket
import sys
from functools import partial

import workload


def ask(host: str, port: int, command: str) -> list[str]:
    """The strings in the reply."""
    with socket.create_connection((host, port), timeout=2) as link, link.makefile() as reply:
        link.sendall(f"{command}\r\n".encode())
        first = reply.readline()
        if first.startswith("*"):
            return [reply.readline().strip() for _ in range(2 * int(first[1:]))][1::2]
        if not first.startswith(":"):
            raise OSError(first.strip() or "the server hung up")
        return []


def ask_master(sentinel: str, command: str) -> list[str]:
    host, port = ask(sentinel, 26379, "SENTINEL get-master-addr-by-name main")
    return ask(host, int(port), command)


def add(sentinel: str, item: str) -> None:
    ask_master(sentinel, f"SADD items {item}")


if __name__ == "__main__":
    sentinels = sys.argv[1:]
    clients = [partial(add, sentinel) for sentinel in sentinels]
    workload.run(clients, lambda: set(ask_master(sentinels[0], "SMEMBERS items")))
