"""A farm of separate processes in a temporary folder, for a reproducer that passes its steps to `run`."""

import glob
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

BINARY = os.path.abspath(shutil.which(os.environ["LOCKSTEP_BIN"]) or os.environ["LOCKSTEP_BIN"])
CONTROL = os.environ.get("CONTROL") == "1"
COULD_NOT_RUN = 2


class Done(Exception):
    """Ends a reproducer with an exit code and a sentence."""


def done(code: int, text: str) -> NoReturn:
    raise Done(code, text)


def until(test: Callable[[], Any], seconds: float, what: str | None = None) -> Any:
    """Gives the first true answer. If none comes, the reproducer could not run, unless there is no `what`."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if got := test():
            return got
        time.sleep(0.1)
    return what and done(COULD_NOT_RUN, f"harness: timed out waiting for {what}")


def reserve_address() -> str:
    """Linux gives its port to nobody else while this process lives. A controller can still listen on it."""
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind(("127.0.0.1", 0))
    port = held.getsockname()[1]
    held.detach()
    return f"127.0.0.1:{port}"


class Farm:
    def __init__(self) -> None:
        self.folder = tempfile.mkdtemp()
        self.started: list[subprocess.Popen[bytes]] = []
        self.has_begun = False
        self.address = reserve_address()
        self.env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("LOCKSTEP_", "AWS_", "ETCD")) and not name.lower().endswith("_proxy")
        }
        self.env |= {"LOCKSTEP_TOKEN": os.urandom(16).hex(), "LOCKSTEP_SERVER": f"http://{self.address}"}
        self.env |= {"XDG_CACHE_HOME": f"{self.folder}/cache", "XDG_STATE_HOME": self.folder, "TMPDIR": self.folder}

    def spawn(self, *words: str) -> subprocess.Popen[bytes]:
        """Only what it prints on standard error is kept. Only the first controller may begin a farm."""
        nothing, env = subprocess.DEVNULL, self.env
        if words[0] == "controller" and not self.has_begun:
            self.has_begun, env = True, env | {"LOCKSTEP_NEW_FARM": time.strftime("%F")}
        self.started.append(subprocess.Popen([BINARY, *words], stdin=nothing, stdout=nothing, env=env))
        return self.started[-1]

    def start(self, *flags: str) -> subprocess.Popen[bytes]:
        """Starts a controller with these flags, and gives its agent, `a`."""
        self.spawn("controller", "--listen", self.address, "--data", "controller", *flags)
        agent = self.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a")
        until(lambda: any(host["state"] == "up" for host in self.get("hosts") or []), 40, "the host")
        return agent

    def get(self, path: str) -> Any:
        """Gives `None` for any failure."""
        connection = http.client.HTTPConnection(self.address, timeout=20)
        try:
            connection.request("GET", f"/v1/{path}", headers={"Authorization": f"Bearer {self.env['LOCKSTEP_TOKEN']}"})
            reply = connection.getresponse()
            return json.load(reply) if reply.status == http.HTTPStatus.OK else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def command(self, *words: str, seconds: int = 60) -> subprocess.CompletedProcess[str]:
        """Its exit code is that of SIGKILL if it took too long."""
        line = ["timeout", "--foreground", "--signal=KILL", str(seconds), BINARY, *words]
        return subprocess.run(line, env=self.env, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)

    def must(self, *words: str) -> str:
        ran = self.command(*words)
        if ran.returncode:
            done(COULD_NOT_RUN, f"harness: {words[0]} exited {ran.returncode}: {ran.stderr.strip()[-300:]}")
        return ran.stdout.strip()

    def require_failure_for_a_restore(self, cluster: str, *hosts: str) -> NoReturn:
        """Ends a reproducer. The cluster must fail for that reason, and leave no part on these hosts."""
        status = until(lambda: (got := self.get(f"clusters/{cluster}")) and got["state"] == "failed" and got, 25)
        if not status or not status["report"]["reason"].startswith("the farm was restored"):
            done(1, f"it has not failed for the restore: {status or self.get(f'clusters/{cluster}')}")
        if self.command("resume", cluster).returncode == 0:
            done(1, "it has failed, and yet resumes")
        is_tidy = until(lambda: not any(glob.glob(f"{host}/work/clusters/*") for host in hosts), 120)
        done(int(not is_tidy), f"{status['report']['reason']}; {'no' if is_tidy else 'a'} part is left")


def run(steps: Callable[[Farm], NoReturn]) -> NoReturn:
    signal.signal(signal.SIGTERM, lambda *_: done(COULD_NOT_RUN, "harness: stopped"))
    farm = Farm()
    os.chdir(farm.folder)
    try:
        steps(farm)
    except Done as end:
        code, text = end.args
    except BaseException:
        code, text = COULD_NOT_RUN, f"harness: it broke\n{traceback.format_exc()}"
    for process in reversed(farm.started):
        process.kill()
        process.wait()
    shutil.rmtree(farm.folder, ignore_errors=True)
    print(text, flush=True)
    os._exit(code)
