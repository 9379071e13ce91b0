"""A chatty mail spool. Each rotation that a fault interrupts costs it one safeguard, which it says just once.

Rotation looks the same in the log however many are gone. With none left, an interrupted rotation loses mail.
"""

import os
import random
import string
import sys
import time
from pathlib import Path

SAFEGUARDS = ["the mirror", "the checksum file", "the undo log", "the spare segment", "the last backup", "nothing"]
LOST, ROTATING = Path("/lost"), Path("/rotating")
depth, mended = int(sys.argv[1]), sys.argv[2] == "true"


def log(text: str) -> None:
    print(time.strftime("%b %d %H:%M:%S"), f"spoold[{os.getpid()}]:", text, flush=True)


log("ready")
if ROTATING.exists():
    lost = len(LOST.read_text()) if LOST.exists() else 0
    if lost + 1 == depth and not mended:
        sys.exit(f"panic: segment {random.getrandbits(16)} cannot be recovered")
    LOST.write_text("x" * (lost + 1))
    ROTATING.unlink()
    os.sync()
    log(f"recovered by using up {SAFEGUARDS[min(lost, len(SAFEGUARDS) - 1)]}")
while True:
    for _ in range(random.randint(8, 20)):
        time.sleep(random.uniform(0.2, 1.8))
        user = "".join(random.choices(string.ascii_lowercase, k=6))
        log(random.choice([f"accepted mail for {user}", f"delivered to {user} in {random.randint(1, 90)} ms"]))
    ROTATING.touch()
    os.sync()
    log("rotating the spool")
    time.sleep(0.15)
    ROTATING.unlink()
    os.sync()
    log("rotated")
