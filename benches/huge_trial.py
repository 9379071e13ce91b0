#!/usr/bin/env python3
"""A trial: OLD and four variants of NEW each boot a kubeadm trunk and run six branches, all at once on six cores each."""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import REPOSITORY, episode_text
from suite import SHAPES

OLD, NEW = map(os.path.abspath, sys.argv[1:3])
KERNEL = Path(NEW).parents[1] / "kernel/x86_64-unknown-linux-gnu/guest/lockstep-guest"
VARIANTS = {
    "old": {},
    "half": {0: 50, 1: 8, 7: 24, 2: 1},
    "all": {0: 1, 1: 3, 7: 8, 2: 1},
    "kernel": {0: 101, 1: 8, 3: 3, 5: 1},
    "all+kernel": {0: 1, 1: 3, 7: 8, 2: 1, 3: 3, 5: 1},
}


def run(nth: int, name: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        image = bytearray(KERNEL.read_bytes())
        at = image.index(b"SWITCHES\0") + 8
        for switch, value in VARIANTS[name].items():
            image[at + switch] = value
        Path(folder, "kernel").write_bytes(image)
        shutil.copytree(REPOSITORY / "examples/kubernetes/cluster", f"{folder}/cluster")
        driver = {"name": "driver", "start": "60s", "command": ["sleep", "300"], "verdict": True}
        table = {"name": "t", "limit": "15m", "member": [*SHAPES[0].machines(), driver], "fork_at": "60s"}
        Path(folder, "t.toml").write_text(episode_text(table | {"branch": [{"name": f"b{it}"} for it in range(6)]}))
        command = ["taskset", "-c", f"{6 * nth}-{6 * nth + 5}", NEW if VARIANTS[name] else OLD, "run", "t.toml"]
        env, began = os.environ | {"K": f"{folder}/kernel"}, time.monotonic()
        command += ["--fresh", "--brief", "--json", "--seed", "5"]
        done = subprocess.run(command, cwd=folder, env=env, capture_output=True, check=True)
        own = sorted(json.loads(line)["wall_seconds"] for line in done.stdout.splitlines())
        return f"{name}: whole {time.monotonic() - began:.1f}, mean {sum(own) / 6:.2f}, {[round(it, 1) for it in own]}"


with ThreadPoolExecutor(5) as pool:
    print(*sorted(pool.map(run, range(5), random.sample(list(VARIANTS), 5))), sep="\n")
