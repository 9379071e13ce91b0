"""A store that rewrites its data file, and recovers from an interrupted rewrite with a more careful one.

The rewrite at the planted depth deletes the old file before it has written the new one.
"""

import logging
import os
import random
import sys
import time
from pathlib import Path

STEPS = ["compacting", "replaying the journal", "rebuilding the index", "verifying blocks", "salvaging", "resealing"]
DATA, STEP, FORMATTED = Path("/data"), Path("/step"), Path("/formatted")
depth, mended = int(sys.argv[1]), sys.argv[2] == "true"
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


def save(path: Path, text: str) -> None:
    Path("/new").write_text(text)
    os.sync()
    Path("/new").replace(path)
    os.sync()


def rewrite(step: int) -> None:
    records = DATA.read_text()
    save(STEP, str(step))
    if step + 1 == depth and not mended:
        DATA.unlink()
        os.sync()
    logging.info("%s, %d bytes", STEPS[step], len(records))
    time.sleep(0.3)
    save(DATA, records)
    STEP.unlink()
    os.sync()
    logging.info("done %s", STEPS[step])


logging.info("starting")
if not FORMATTED.exists():
    save(DATA, "")
    save(FORMATTED, "")
if not DATA.exists():
    sys.exit("FATAL the data file is gone")
if STEP.exists():
    step = min(int(STEP.read_text()) + 1, len(STEPS) - 1)
    STEP.unlink()
    os.sync()
    logging.warning("the last run did not shut down cleanly")
    time.sleep(random.uniform(1, 4))
    rewrite(step)
while True:
    for _ in range(random.randint(2, 5)):
        time.sleep(3)
        save(DATA, DATA.read_text() + "record\n")
        logging.info("stored record %x", random.getrandbits(32) | 1 << 32)
    rewrite(0)
