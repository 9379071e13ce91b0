"""Measures all of the performance page but the suite and the farm, in about three minutes on 32 cores.

Its parts run side by side, each on cores of its own, and wait for those if there are too few. A part that fails, as
when an earlier release lacks its feature, prints what it has. Some use the Python client, so run this with
`.venv/bin/python`.
"""

import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from queue import SimpleQueue

import suite
from harness import GUESTS, REPOSITORY, build_node_image, episode_text, flags, scratch_for

EXAMPLES = REPOSITORY / "examples"
REPEAT_SECONDS = 60
FAILED = "FAILED"
COMMANDS = r"(check|run) \w+.toml|(logs|explain|timeline) out/\w+|(status|replay|fork|exec|save) .*"

Measure = Callable[[str], Iterator[str]]


def episode(file: Path, binary: str) -> Iterator[str]:
    """Whole commands, each with empty caches."""
    seconds: list[float] = []
    while sum(seconds) < REPEAT_SECONDS:
        with scratch_for(binary) as scratch:
            began = time.perf_counter()
            scratch.lockstep("run", "--fresh", file)
            seconds.append(time.perf_counter() - began)
    yield f"{statistics.median(seconds):.3f} s, the median of {len(seconds)}"


def kubeadm(binary: str) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(GUESTS / "suite/driver.py", folder)
        build_node_image(binary)
        table = suite.episode("kubeadm", suite.SHAPES[0], "eviction", forks=False, fails=False, dice=random.Random(1))
        (file := Path(folder, "kubeadm.toml")).write_text(episode_text(table))
        yield from episode(file, binary)


def script(line: str, wanted: str, binary: str) -> Iterator[str]:
    """Of each line that another benchmark prints and that matches `wanted`, its groups."""
    name, *args = line.split()
    command = [sys.executable, str(REPOSITORY / "benches" / name), "--lockstep", binary, *args]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    for found in re.finditer(f"^ *(?:{wanted})$", done.stdout, re.MULTILINE):
        yield " ".join(filter(None, found.groups()))
    done.check_returncode()


PARTS: dict[str, tuple[int, Measure]] = {
    "boot": (8, partial(script, "cold_boot.py --cores 8", "{(.*)}")),
    "snapshot": (8, partial(script, "snapshots.py --rounds 1", "((?:boot|save|the file|start|a fork).*)")),
    "commands": (4, partial(script, "commands.py small output", rf"(# .*)|(\S+) ms +(?:{COMMANDS})")),
    "fork": (2, partial(script, "fork.py one memory", "(.*), from .* takes (.* MiB), .*'s (.*)")),
    "kubeadm": (1, kubeadm),
    "database": (1, partial(episode, GUESTS / "busy-database.toml")),
    "eviction": (1, partial(episode, EXAMPLES / "kubernetes/eviction.toml")),
    **{name: (1, partial(episode, GUESTS / f"nine-minutes/{name}.toml")) for name in ["etcd", "sentinel"]},
    **{
        name: (1, partial(episode, EXAMPLES / f"{name}/{name}.toml"))
        for name in ["zookeeper", "rabbitmq", "galera", "nomad", "leases"]
    },
}


def run_part(measure: Measure, binary: str, cores: list[int], free: SimpleQueue[int]) -> list[str]:
    # This confines only this thread, and what it starts.
    os.sched_setaffinity(0, cores)
    figures: list[str] = []
    try:
        figures.extend(measure(binary))
    except subprocess.CalledProcessError as error:
        print(error, error.output, file=sys.stderr)
        figures.append(FAILED)
    finally:
        for core in cores:
            free.put(core)
    return figures


def main() -> int:
    parser = flags(__doc__)
    parser.add_argument("parts", nargs="*", default=list(PARTS), help=", ".join(PARTS))
    options, allowed, free = parser.parse_args(), sorted(os.sched_getaffinity(0)), SimpleQueue[int]()
    for core in allowed:
        free.put(core)
    jobs = {}
    with ThreadPoolExecutor(len(options.parts)) as pool:
        for name in options.parts:
            count, measure = PARTS[name]
            cores = [free.get() for _ in allowed[:count]]
            jobs[name] = pool.submit(run_part, measure, options.lockstep, cores, free)
    for name, job in jobs.items():
        print(f"{name}: {'; '.join(job.result())}")
    return any(FAILED in job.result() for job in jobs.values())


if __name__ == "__main__":
    sys.exit(main())
