"""The guest of sweeps. No fault ends it, and every fault changes what it prints."""

import contextlib
import os
import random
import select
import socket
import time

PORT = 7000
BLOCK_BYTES = 4096
ENTRY = b"entry" * 200


def announce(deed: str) -> None:
    """From these lines the check works out which faults had anything to act on."""
    os.write(1, f"will {deed}\n".encode())


def main() -> None:
    announce("open")
    diary = os.open("/diary", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    print("booted", os.fstat(diary).st_size, random.random(), flush=True)
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.bind(("", PORT))
    peers = [(peer, socket.gethostbyname(peer)) for peer in os.environ["PEERS"].split()]
    while True:
        announce("wait")
        if select.select([link], [], [], random.uniform(0, 0.3))[0]:
            print("heard", time.time_ns(), link.recv(100).decode(), flush=True)
            continue
        with contextlib.suppress(OSError):
            peer, address = random.choice(peers)
            announce(f"send {peer}")
            link.sendto(str(random.random()).encode(), (address, PORT))
            announce("grow" if -os.fstat(diary).st_size % BLOCK_BYTES < len(ENTRY) else "write")
            os.write(diary, ENTRY)
            if random.random() < 0.2:
                announce("flush")
                os.fsync(diary)


if __name__ == "__main__":
    main()
