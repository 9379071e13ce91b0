#!/usr/bin/env python3
"""Times the first 120 s of three control planes and two workers from cold, on one core and on several."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BOOT_ONLY, build_node_image, flags, new_cache


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 8])
    options, allowed = parser.parse_args(), sorted(os.sched_getaffinity(0))
    build_node_image(options.lockstep)
    for cores in options.cores:
        os.sched_setaffinity(0, allowed[:cores])
        with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as cache:
            Path(folder, "boot.toml").write_text(BOOT_ONLY)
            began, env = time.monotonic(), os.environ | {"XDG_CACHE_HOME": new_cache(Path(cache))}
            printed = subprocess.check_output([options.lockstep, "run", "boot.toml", "--json"], cwd=folder, env=env)
            seconds, pause_us = round(time.monotonic() - began, 1), json.loads(printed)["pause_us"]["p99"]
        print(json.dumps({"cores": len(allowed[:cores]), "pause_p99_us": pause_us, "seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()
