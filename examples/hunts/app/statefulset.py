"""A client adds to a set through the master's Service. A write counts once a replica has it too."""

import socket

import workload
from sentinel import ask

MASTER = ("kind-control-plane", 30379)


def add(item: str) -> None:
    with socket.create_connection(MASTER, timeout=2) as link, link.makefile() as reply:
        link.sendall(f"SADD items {item}\r\nWAIT 1 1000\r\n".encode())
        if reply.readline() != ":1\n" or reply.readline() not in (":1\n", ":2\n"):
            raise OSError("no replica has it")


workload.run([add], lambda: set(ask(*MASTER, "SMEMBERS items")))
