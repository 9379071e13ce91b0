#!/bin/bash
# Known issue: An object of about 1 GiB or more can never be stored through a controller if S3 takes over 31 s to complete its multipart upload, although S3 keeps the reply alive with white space, as Amazon documents.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 uploads 30 MiB instead of 1,100, with the same delay.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *
from slow_s3 import OBJECTS, Handler, SlowS3

COMPLETION_SECONDS = 40

class Completing(Handler):
    def upload_in_parts(self, key, query, body):
        """It keeps no large object's contents, which nothing here reads."""
        if "uploads" in query:
            self.server.begun += 1
            return self.reply(200, "<R><UploadId>1</UploadId></R>")
        self.send_response(204 if self.command == "DELETE" else 200)
        self.send_header("ETag", f'"{"0123456789abcdef" * 2}"')
        end = b'<R><ETag>"x"</ETag></R>'
        self.send_header("Content-Length", str(COMPLETION_SECONDS + len(end) if self.command == "POST" else 0))
        self.end_headers()
        if self.command == "POST":
            for _ in range(COMPLETION_SECONDS):
                self.wfile.write(b" "), time.sleep(1)
            self.server.objects[key] = b"contents"
            self.wfile.write(end)
            self.server.completed += 1

def steps(farm):
    s3 = SlowS3(handler=Completing)
    s3.begun = s3.completed = 0
    farm.env |= s3.env | {"HOME": farm.folder}
    farm.spawn("controller", "--listen", farm.address, "--objects", OBJECTS, "--data", "controller")
    until(lambda: farm.get("hosts") == [], 30, "the farm")
    block = os.urandom(1 << 20)
    with open("large", "wb") as file:
        file.writelines([block] * (30 if CONTROL else 1100))
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\nfiles = { "/large" = "large" }\n')
    farm.env["LOCKSTEP_TOKEN"] = farm.must("token", "create", "--team", "t")
    farm.spawn("run", "e.toml", "--detach")
    until(lambda: s3.completed or s3.begun >= 3, 200, "an upload")
    done(int(not s3.completed), f"{s3.begun} multipart upload(s) were begun, and {s3.completed} completed")

run(steps)
PY
