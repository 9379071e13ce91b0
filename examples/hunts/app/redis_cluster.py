"""Makes a Redis Cluster of the servers in the arguments. Each shard has one replica, and must keep taking writes."""

import socket
import subprocess
import sys
import time
from contextlib import suppress

from lockstep_guest import say, sleep_until

KEYS = ["a", "b", "c"]  # Each is in another third of the slots.
LONGEST_OUTAGE_S = 40  # A failover takes about 4 s.
END_S = 520


def takes_write(server: str, key: str) -> bool:
    with suppress(OSError), socket.create_connection((server, 6379), timeout=0.2) as link:
        link.sendall(f"SET {key} 1\r\n".encode())
        return link.recv(100) == b"+OK\r\n"
    return False


if __name__ == "__main__":
    servers = [socket.gethostbyname(name) for name in sys.argv[1:]]
    create = ["redis-cli", "--cluster-yes", "--cluster-replicas", "1", "--cluster", "create"]
    subprocess.run([*create, *(f"{server}:6379" for server in servers)], check=True, stdout=subprocess.DEVNULL)
    sleep_until(15)
    written_at = dict.fromkeys(KEYS, time.monotonic())
    while time.monotonic() < END_S:
        time.sleep(2)
        for key in KEYS:
            if any(takes_write(server, key) for server in servers):
                written_at[key] = time.monotonic()
            elif time.monotonic() > written_at[key] + LONGEST_OUTAGE_S:
                sys.exit(f"a shard took no write for {LONGEST_OUTAGE_S} s")
    say("every shard kept taking writes")
