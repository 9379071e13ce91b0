"""Times commands, HTTP routes and calls of the Python client, and knows which it has not timed."""

import json
import os
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from resource import RUSAGE_SELF, getrusage
from typing import Any, TypeVar

from harness import Scratch

T = TypeVar("T")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
ROUNDS = 5
SLOW_SECONDS = 0.2
"""Nothing is repeated once it has taken this long in all."""


@dataclass
class Stopwatch:
    """A name in braces, in a command or a path, stands for its value in `names`. Only what is given `again` repeats."""

    farm: Scratch
    names: dict[str, object] = field(default_factory=dict)
    seen: set[str] = field(default_factory=set)

    def call(self, label: str, work: Callable[[], T], again: bool = False) -> T:
        seconds: list[float] = []
        while not seconds or (again and len(seconds) < ROUNDS and sum(seconds) < SLOW_SECONDS):
            began = time.perf_counter()
            value = work()
            seconds.append(time.perf_counter() - began)
        print(f"{statistics.median(seconds) * 1e3:10.1f} ms  {label}", flush=True)
        return value

    @property
    def answer(self) -> Path:
        """It has the last command's output, or the last reply."""
        return self.farm.folder / "answer"

    def command(self, line: str, again: bool = False, code: int = 0) -> str:
        """Gives the start of its output."""
        words, folder = shlex.split(line.format_map(self.names)), self.farm.folder

        def run() -> int:
            with self.answer.open("wb") as output, (folder / "errors").open("wb") as errors:
                streams: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": errors}
                child = subprocess.Popen([self.farm.binary, *words], cwd=folder, env=self.farm.env, **streams)
                _, status, usage = os.wait4(child.pid, 0)
            if os.waitstatus_to_exitcode(status) != code:
                sys.exit(f"lockstep {line} failed: {(folder / 'errors').read_text()}")
            return usage.ru_maxrss

        self.answer.unlink(missing_ok=True)
        self.seen.add(words[0])
        # A child's peak begins as its parent's.
        if (peak_kib := self.call(line, run, again)) > 2 * getrusage(RUSAGE_SELF).ru_maxrss:
            print(f"{peak_kib >> 10:10} MiB")
        with self.answer.open(errors="replace") as output:
            return output.read(1000).strip()

    def commands(self, *lines: str) -> None:
        for line in lines:
            self.command(line, again=True)

    def route(self, line: str, body: object = None) -> Any:
        """Takes `METHOD PATH`, and JSON or a file. It gives a small reply's JSON."""
        env = self.farm.env
        request = request_to(env["LOCKSTEP_SERVER"], env["LOCKSTEP_TOKEN"], line.format_map(self.names), body)

        def ask() -> bool:
            with DIRECT.open(request) as reply, self.answer.open("wb") as output:
                shutil.copyfileobj(reply, output, 1 << 20)
                return bool(reply.headers.get_content_type() == "application/json" and output.tell() < 1 << 20)

        self.answer.unlink(missing_ok=True)
        self.seen.add(unnamed(line.partition("?")[0]))
        return json.loads(self.answer.read_bytes()) if self.call(line, ask, again=line.startswith("GET")) else None

    def reads(self, *paths: str) -> None:
        for path in paths:
            self.route(f"GET {path}")

    def untimed(self) -> set[str]:
        commands = re.findall(r"^  (?!help)([a-z]+) ", self.farm.lockstep("--help"), re.MULTILINE)
        paths = json.loads(self.farm.lockstep("controller", "--print-openapi"))["paths"]
        return {*commands, *(unnamed(f"{verb.upper()} {path}") for path in paths for verb in paths[path])} - self.seen


def unnamed(route: str) -> str:
    return re.sub(r"{\w+}", "{}", route)


def request_to(server: str, token: str, line: str, body: object) -> urllib.request.Request:
    method, path = line.split()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    data = body.read_bytes() if isinstance(body, Path) else None if body is None else json.dumps(body).encode()
    return urllib.request.Request(server + path, data, headers, method=method)
