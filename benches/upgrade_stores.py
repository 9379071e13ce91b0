#!/usr/bin/env python3
"""Fills a farm of 0ff946fc, kills it in mid-batch, and checks that this build opens the farm and its backup whole.

It does so on a folder and on SeaweedFS. The farm has finished, running and queued batches, searches, teams and tokens.
"""

import html
import json
import os
import re
import secrets
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

from harness import Scratch, flags, scratch_for
from upgrade import FAILS, PASSES, call, check_farm, check_results, fill, free_address, holds, running, serving

S3_PORT = 9310
S3_KEYS = {"AWS_ACCESS_KEY_ID": "farm", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"}


@contextmanager
def seaweed(scratch: Scratch) -> Iterator[Scratch]:
    """Gives the folder with its commands pointed at a new server, which has the bucket `farm`."""
    endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{S3_PORT}", "AWS_ALLOW_HTTP": "true"}
    scratch = replace(scratch, env=scratch.env | S3_KEYS | endpoint)
    services = enumerate(["s3", "filer", "master", "volume", "admin"], S3_PORT)
    ports = [f"-{service}.port={port}" for port, service in services]
    quiet = ["-admin.ui=false", "-webdav=false", "-master.telemetry=false", "-s3.port.iceberg=0"]
    (scratch.folder / "s3").mkdir()
    with running(scratch, ["weed", "mini", "-dir=s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", *ports, *quiet]):
        curl = ["curl", "-s", "--noproxy", "*", "--max-time", "10", "--retry", "8", "--retry-all-errors"]
        subprocess.check_output([*curl, "-fXPOST", f"http://127.0.0.1:{S3_PORT + 1}/buckets/farm/"])
        subprocess.check_output([*curl, endpoint["AWS_ENDPOINT"]])
        yield scratch


def with_token(farm: Scratch, token: str) -> Scratch:
    return replace(farm, env=farm.env | {"LOCKSTEP_TOKEN": token})


def listed(farm: Scratch, *command: str) -> list[Any]:
    return [json.loads(line) for line in call(farm, *command, "--json").splitlines()]


def add_team(farm: Scratch) -> tuple[str, str]:
    """Gives a token that works, and one that is revoked."""
    kept, revoked = (call(farm, "token", "create", "--team=storage", "--can=submit,read").strip() for _ in range(2))
    call(farm, "token", "revoke", revoked)
    call(farm, "teams", "storage", "--weight=3", "--max-cores=1")
    call(with_token(farm, kept), "run", FAILS, "--batch=own", "--label=commit=abc", "--out=own", code=1)
    return kept, revoked


def check_team(farm: Scratch, kept: str, revoked: str, tokens: list[Any]) -> None:
    assert holds(listed(farm, "token", "list"), tokens)
    assert re.search(r"storage +3 +1 ", call(farm, "teams"))
    call(with_token(farm, revoked), "batches", code=2)
    assert "commit=abc" in call(with_token(farm, kept), "batches")
    call(with_token(farm, kept), "collect", "own", "--out=own", code=1)
    call(with_token(farm, kept), "collect", "ended", code=2)


def read_pages(farm: Scratch, limit: int = 300) -> int:
    """Follows the web page's links. An answer that is no success raises."""
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
    server, token = farm.env["LOCKSTEP_SERVER"], urllib.parse.urlencode({"token": farm.env["LOCKSTEP_TOKEN"]})
    browser.open(urllib.request.Request(f"{server}/sign-in", token.encode(), {"Origin": server}))
    paths = ["/", "/history", "/batches/found@operator", "/batches/ended@operator", "/batches"]
    for count, path in enumerate(paths):
        if count == limit:
            break
        page = browser.open(server + path).read().decode(errors="replace")
        links = map(html.unescape, re.findall(r'href="(/(?:batches|episodes|history)[^"#]*)', page))
        paths += dict.fromkeys(link for link in links if link not in paths)
    assert any(path.startswith("/episodes/") for path in paths[:limit])
    return min(len(paths), limit)


def check(scratch: Scratch, earlier_binary: str, place: str) -> None:
    address = free_address()
    env = scratch.env | {"LOCKSTEP_SERVER": f"http://{address}", "LOCKSTEP_TOKEN": secrets.token_hex(16)}
    earlier, later = replace(scratch, binary=earlier_binary, env=env), replace(scratch, env=env)
    with serving(earlier, "--listen", address, f"--objects={place}/store"):
        kept, revoked = add_team(earlier)
        tokens, first = listed(earlier, "token", "list"), fill(earlier)
        call(earlier, "run", PASSES, "--batch=waiting", "--detach", "--priority=-1")
        call(earlier, "backup", f"--objects={place}/store", f"{place}/backup")
        states = {batch["id"]: batch["state"] for batch in listed(earlier, "batches")}
        assert states["queued"] == states["searching"] == "running", states

    # The restored farm shares no node's memory with the first.
    (elsewhere := scratch.folder / "elsewhere").mkdir()
    subprocess.run(["cp", "-a", scratch.folder / "results", elsewhere], check=True)
    restored = replace(later, folder=elsewhere, env=env | {"XDG_STATE_HOME": str(elsewhere)})
    for farm, store in [(later, "store"), (restored, "restored")]:
        if farm is restored:
            call(farm, "restore", f"--objects={place}/{store}", f"{place}/backup")
        with serving(farm, "--listen", address, f"--objects={place}/{store}"):
            files = check_farm(farm, first)
            call(farm, "collect", "waiting")
            check_team(farm, kept, revoked, tokens)
            check_results(farm)
            pages = read_pages(farm)
        print(f"{place}/{store}: {files} files are as they were, and {pages} pages open", flush=True)


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("earlier", type=os.path.abspath, help="the `lockstep` of 0ff946fc")
    options = parser.parse_args()
    with scratch_for(options.lockstep) as scratch:
        check(scratch, options.earlier, str(scratch.folder))
    with scratch_for(options.lockstep) as scratch, seaweed(scratch) as with_s3:
        check(with_s3, options.earlier, "s3://farm")


if __name__ == "__main__":
    main()
