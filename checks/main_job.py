"""Runs a batch of the kubeadm example on a farm over SeaweedFS, through a killed leader, a killed agent and a drain.

It then restores the farm's backup in another location, and collects from both. Usage: main_job.py FOLDER
"""

import contextlib
import filecmp
import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from farm import NEW_FARM
from history import Json
from nodes import INSIDE, enter_namespaces, run

EXAMPLE = Path(__file__).resolve().parents[1] / "examples/kubernetes/pods.toml"
REPEATS, BRANCHES = 3, 2
SERVERS = {"c0": "127.0.0.1:7480", "c1": "127.0.0.1:7481"}
PATIENCE_SECONDS = 1800
# Second copies of some uploads. Which have one depends on the order of the downloads.
SPARES = ".lockstep-uploads"
BEGAN = time.monotonic()


def say(text: str) -> None:
    print(f"{time.monotonic() - BEGAN:5.0f} s  {text}", flush=True)


def until(look: Callable[[], Json]) -> Json:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (seen := look()):
        assert time.monotonic() < deadline, "it never came"
        time.sleep(0.5)
    return seen


def fetch(address: str, method: str = "GET") -> str:
    request = urllib.request.Request(f"http://{address}", method=method)
    with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=10) as reply:
        return f"{reply.status} {reply.read().decode().strip()}"
    return ""


def spawn(name: str, *command: str) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "ab") as log:
        env = os.environ | {"XDG_STATE_HOME": os.path.abspath(f"{name}.notes")}
        return subprocess.Popen(command, stdout=log, stderr=log, env=env)


def lockstep(*words: str) -> list[Json]:
    printed = subprocess.run(["lockstep", "--json", *words], stdout=subprocess.PIPE, check=True).stdout
    values = [json.loads(line) for line in printed.splitlines()]
    return [item for value in values for item in (value if isinstance(value, list) else [value])]


def start_controller(name: str, address: str, prefix: str, *flags: str) -> subprocess.Popen[bytes]:
    return spawn(name, "lockstep", "controller", f"--listen={address}", f"--objects=s3://farm/{prefix}", *flags)


def start_agent(name: str) -> subprocess.Popen[bytes]:
    return spawn(name, "lockstep", "agent", f"--name={name}", f"--data={name}", "--listen=127.0.0.1:0", "--cores=1")


def start_s3() -> None:
    os.environ.update(AWS_ACCESS_KEY_ID="farm", AWS_SECRET_ACCESS_KEY="secret", AWS_REGION="us-east-1")
    os.environ.update(AWS_ENDPOINT="http://127.0.0.1:8333", AWS_ALLOW_HTTP="true")
    os.mkdir("s3")
    quiet = ["-admin.ui=false", "-webdav=false", "-master.telemetry=false"]
    spawn("s3", "weed", "mini", "-dir=s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", *quiet)
    until(lambda: fetch("127.0.0.1:8888/buckets/farm/", "POST"))


def busiest_host() -> str:
    hosts = until(lambda: [host for host in lockstep("hosts") if host["clusters"] and host["state"] == "up"])
    return str(max(hosts, key=lambda host: host["clusters"])["name"])


def await_passes(count: int) -> None:
    batch = until(lambda: [it for it in lockstep("batches") if it["passed"] >= count or it["state"] != "running"])[0]
    assert batch["state"] == "running", f"the batch has ended before a fault: {batch}"


def drop_spares(results: Path) -> None:
    """Each record lists its folder's files, and so those too."""
    for folder in list(results.rglob(SPARES)):
        shutil.rmtree(folder)
    for record in results.glob("*/record.json"):
        record.write_text(re.sub(rf'"{re.escape(SPARES)}(/[^"]*)?",', "", record.read_text()))


def differences(folders: "filecmp.dircmp[str]") -> list[str]:
    _, unlike, odd = filecmp.cmpfiles(folders.left, folders.right, folders.common_files, shallow=False)
    own = [f"{folders.left}/{name}" for name in folders.left_only + folders.right_only + unlike + odd]
    return own + [name for inner in folders.subdirs.values() for name in differences(inner)]


def build_node_image() -> None:
    """No mirror of packages can be reached from inside the namespaces."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "image.toml").write_text("duration = '1ms'\nfork_at = '0s'\n[kubernetes]")
        env = os.environ | {"LOCKSTEP_SERVER": ""}
        subprocess.run(["lockstep", "run", "image.toml", "--brief"], cwd=folder, env=env, check=True)


def main() -> None:
    if INSIDE not in os.environ:
        build_node_image()
    enter_namespaces()
    run("ip link set lo up")
    os.mkdir(sys.argv[1])
    os.chdir(sys.argv[1])
    os.environ["LOCKSTEP_TOKEN"] = secrets.token_hex(16)
    os.environ["LOCKSTEP_SERVER"] = ",".join(f"http://{address}" for address in SERVERS.values())
    start_s3()
    nodes = {name: start_controller(name, address, "first", NEW_FARM) for name, address in SERVERS.items()}
    nodes |= {name: start_agent(name) for name in ("a0", "a1", "a2")}
    (leader,) = until(lambda: [name for name, it in SERVERS.items() if fetch(f"{it}/readyz") == "200 leading"])
    until(lambda: len(lockstep("hosts")) == 3)
    lockstep("run", str(EXAMPLE), f"--repeat={REPEATS}", "--batch=main", "--detach")

    busiest_host()
    nodes[leader].kill()
    say(f"killed the leader, {leader}")
    busiest_host()
    nodes[leader] = start_controller(leader, SERVERS[leader], "first")
    await_passes(1)
    nodes[host := busiest_host()].kill()
    say(f"killed agent {host}")
    until(lambda: any(it["state"] == "lost" for it in lockstep("hosts")))
    nodes[host] = start_agent(host)
    await_passes(2)
    lockstep("drain", host := busiest_host(), "--wait")
    say(f"drained {host}")

    lockstep("collect", "main", "--out=first")
    drivers = [path.read_text() for path in Path("first").glob("*/test.stdout")]
    assert [text.endswith("PASS\n") for text in drivers] == [True] * REPEATS * BRANCHES, drivers
    attempts = [json.loads(path.read_text())["attempts"] for path in sorted(Path("first").glob("*/report.json"))]
    say(f"all {len(drivers)} episodes passed, in {attempts} attempts")

    lockstep("backup", "--objects=s3://farm/first", "backup")
    for name, node in nodes.items():
        node.kill()
        node.wait()
        shutil.rmtree(name, ignore_errors=True)
    lockstep("restore", "--objects=s3://farm/second", "backup")
    start_controller("restored", SERVERS["c0"], "second")
    until(lambda: fetch(f"{SERVERS['c0']}/readyz"))
    lockstep("collect", "main", "--out=second")
    drop_spares(Path("first"))
    drop_spares(Path("second"))
    unlike = differences(filecmp.dircmp("first", "second"))
    assert not unlike, f"the restored farm gives other results: {unlike}"
    say("the restored farm gives the same files")


if __name__ == "__main__":
    main()
