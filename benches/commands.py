"""Times each command on a small episode and on very large ones.

usage: commands.py [small] [warps] [output] [results]

It uses the `lockstep` on the PATH, and about 5 GB under TMPDIR.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

EPISODES = {
    "small": "print qq(tick $_\\n) and sleep 10 for 1..50",
    "warps": "select undef, undef, undef, 0.001 for 1..1_000_000",
    "output": "for (1..1000) { print qq($_ @{[q(x) x 94]}\\n) x 10_000; sleep 1 }",
    "results": "print qq(done\\n)",
}
RESULTS = 40_000


def timed(command: str, rounds: int = 1) -> str:
    """Prints a command's median time and peak memory, and gives the start of its output."""
    seconds = []
    for _ in range(rounds):
        with tempfile.TemporaryFile() as output:
            started = time.perf_counter()
            child = subprocess.Popen(["lockstep", *command.split()], stdin=subprocess.DEVNULL, stdout=output)
            _, status, usage = os.wait4(child.pid, 0)
            seconds.append(time.perf_counter() - started)
            if status:
                sys.exit(f"lockstep {command} failed")
            output.seek(0)
            printed = output.read(1000).decode().strip()
    print(f"{statistics.median(seconds) * 1e3:10.1f} ms {usage.ru_maxrss >> 10:5} MiB  {command}", flush=True)
    return printed


def inspect(source: str, rounds: int) -> None:
    for command in ["logs {}", "logs {} --json", "logs {} --since 990s", "explain {}", "timeline {}"]:
        timed(command.format(source), rounds)


def one_episode(name: str) -> None:
    rounds = 5 if name == "small" else 1
    timed(f"check {name}.toml", rounds)
    timed(f"run {name}.toml --server=", rounds)
    inspect(f"out/{name}", rounds)
    timed(f"run {name}.toml", rounds)
    cluster = timed(f"start {name}.toml --until 5s")
    timed(f"resume {cluster} --until 1h")
    inspect(cluster, rounds)
    for command in ["status {}", "warps {}", "exec {} main true", "hold {} true", "fault {} heal", "pause {}"]:
        timed(command.format(cluster), rounds)
    timed(f"rm {timed(f'fork {cluster} --paused')}")
    timed(f"resume {cluster}")
    timed(f"wait {cluster}")
    timed(f"logs {cluster} --since 991s")
    timed(f"rm {cluster}")


def many_results(name: str) -> None:
    timed(f"run {name}.toml --repeat {RESULTS} --batch many --detach")
    timed("collect many --brief --out first")
    for command in [
        "collect many --brief --out brief --junit junit.xml",
        "collect many --out all",
        "batches",
        "status",
    ]:
        timed(command)
    timed("cancel many --delete")


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        with subprocess.Popen(["lockstep", "up", "--json", "--data", "farm"], stdout=subprocess.PIPE) as farm:
            try:
                assert farm.stdout
                ready = json.loads(farm.stdout.readline())
                os.environ.update(LOCKSTEP_SERVER=ready["server"], LOCKSTEP_TOKEN=ready["token"])
                for name in sys.argv[1:] or EPISODES:
                    print(f"# {name}")
                    tail = "" if name == "results" else "; sleep 7200"
                    member = f"name = 'main'\nverdict = true\ncommand = ['perl', '-e', '{EPISODES[name]}{tail}']"
                    Path(f"{name}.toml").write_text(f"limit = '1d'\n[[member]]\n{member}")
                    measure: Callable[[str], None] = many_results if name == "results" else one_episode
                    measure(name)
            finally:
                farm.terminate()


if __name__ == "__main__":
    main()
