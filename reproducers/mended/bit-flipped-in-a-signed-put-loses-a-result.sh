#!/bin/bash
# Expects: a result is whole, though one bit flips on its way to S3.
# CONTROL=1 leaves out the flip.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *
import hashlib, re
from urllib.parse import unquote, urlparse
from slow_s3 import OBJECTS, Handler, SlowS3

def steps(farm):
    hit, others = [], []
    class Flawed(Handler):
        def put(self, key, body):
            is_checked = bool(re.search(r"(?i)content-md5|x-amz-checksum-(crc|sha)|x-amz-content-sha256[:=] ?[0-9a-f]{64}", f"{self.path}\n{self.headers}"))
            if "/output-" in key and not hit:
                hit.append("X-Amz-Signature=" in self.path)
                if not CONTROL:
                    if is_checked: return self.reply(400, "<Error><Code>BadDigest</Code></Error>")
                    body = bytearray(body); body[len(body) // 2] ^= 1
            elif "X-Amz-Signature=" not in self.path: others.append(is_checked)
            with self.server.lock:
                if self.headers.get("If-None-Match") and key in self.server.objects: self.reply(412)
                else: super().put(key, bytes(body))
        def send_header(self, name, value):
            if name == "ETag": value = '"%s"' % hashlib.md5(self.server.objects.get(unquote(urlparse(self.path).path).removeprefix("/farm/"), b"")).hexdigest()
            super().send_header(name, value)
    farm.env |= SlowS3(handler=Flawed).env | {"HOME": farm.folder, "LOCKSTEP_LOG": "error"}
    farm.start("--objects", OBJECTS)
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 300000 /dev/urandom | base64; echo the end"]\nverdict = true\n')
    farm.must("run", "e.toml", "--batch", "b", "--detach")
    until(lambda: (farm.get("batches/b") or {}).get("passed"), 90, "the verdict")
    if not hit: done(2, "harness: no output was put")
    print(f"{sum(others)} of the controller's {len(others)} PUTs had a checksum")
    collected = farm.command("collect", "b")
    is_whole = any(path.read_text().endswith("the end\n") for path in Path("out").rglob("m.stdout"))
    done(int(not is_whole), f"after {'a signed' if hit[0] else 'a plain'} PUT the batch counts a pass, and `collect` exits with {collected.returncode}: {collected.stderr.strip()!r}")

run(steps)
PY
