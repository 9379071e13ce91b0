"""The guest of sweeps. No fault ends it, and every fault changes what it prints."""

import contextlib
import os
import random
import select
import socket
import time

PORT = 7000


def main() -> None:
    diary = os.open("/diary", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    print("booted", os.fstat(diary).st_size, random.random(), flush=True)
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.bind(("", PORT))
    peers = [(socket.gethostbyname(peer), PORT) for peer in os.environ["PEERS"].split()]
    while True:
        if select.select([link], [], [], random.uniform(0, 0.3))[0]:
            print("heard", time.time_ns(), link.recv(100).decode(), flush=True)
            continue
        with contextlib.suppress(OSError):
            link.sendto(str(random.random()).encode(), random.choice(peers))
            os.write(diary, b"entry" * 200)
            if random.random() < 0.2:
                os.fsync(diary)


if __name__ == "__main__":
    main()
