#!/usr/bin/env python3
"""Times a command that runs `control-planes.toml` from cold up to its fork, on one core and on several."""

import json
import os
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from harness import REPOSITORY, episode_text, flags

EXAMPLE = REPOSITORY / "examples/kubernetes"


def boot_only() -> str:
    """The example, with a driver that passes as it starts."""
    episode = tomllib.loads((EXAMPLE / "control-planes.toml").read_text())
    del episode["branch"], episode["fork_at"]
    episode["member"][-1] |= {"command": ["true"], "files": {}}
    return episode_text(episode)


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 8])
    options, allowed = parser.parse_args(), sorted(os.sched_getaffinity(0))
    for cores in options.cores:
        os.sched_setaffinity(0, allowed[:cores])
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "cluster").symlink_to(EXAMPLE / "cluster")
            Path(folder, "boot.toml").write_text(boot_only())
            began, env = time.monotonic(), os.environ | {"XDG_CACHE_HOME": f"{folder}/cache"}
            printed = subprocess.check_output([options.lockstep, "run", "boot.toml", "--json"], cwd=folder, env=env)
            seconds, pause_us = round(time.monotonic() - began, 1), json.loads(printed)["pause_us"]["p99"]
        print(json.dumps({"cores": len(allowed[:cores]), "pause_p99_us": pause_us, "seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()
