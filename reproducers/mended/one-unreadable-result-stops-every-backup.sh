#!/bin/bash
# Expects: a backup has the rest, though a folder cannot be listed or an object always breaks off.
# CONTROL=1 deletes the object in both, which is named and left out.
PYTHONPATH=$LOCKSTEP_TREE/reproducers:$LOCKSTEP_TREE/checks exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *
from faulty_s3 import FaultyHandler, FaultyS3

class Handler(FaultyHandler):
    def download(self, data):
        if data is None or data is not self.server.broken or self.command == "HEAD":
            return super().download(data)
        if "Range" in self.headers:
            return self.reply(500, "<Error><Code>InternalError</Code></Error>")
        self.fault = "torn"
        self.reply(200, data)

def steps(farm):
    s3 = FaultyS3(("127.0.0.1", 0))
    s3.RequestHandlerClass, s3.broken = Handler, None
    farm.env |= s3.env | {"HOME": farm.folder}
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 150000 /dev/urandom | base64"]\nverdict = true\n')
    farm.start("--objects", "objects")
    farm.must("run", "e.toml", "--batch", "nightly", "--repeat", "5", "--brief")
    time.sleep(1)
    farm.started[0].terminate(), farm.started[0].wait()
    s3.objects = {f"p/{file.relative_to('objects')}": file.read_bytes() for file in Path("objects").rglob("*") if file.is_file()}
    output = next(Path("objects").glob("v1/results/*/output-*"))
    key = f"p/{output.relative_to('objects')}"
    if CONTROL:
        output.unlink(), s3.objects.pop(key)
    else:
        output.parent.chmod(0)
        s3.broken = s3.objects[key]
    failures = []
    for store, backup in ("objects", "one"), ("s3://farm/p", "two"):
        # In a user namespace even root must heed a folder's mode.
        ran = subprocess.run(["unshare", "--user", BINARY, "backup", "--objects", store, backup], env=farm.env, capture_output=True, text=True, timeout=120)
        if ran.returncode != 3:
            done(2, f"harness: `backup` exited {ran.returncode}: {ran.stderr[-200:]}")
        restored = farm.command("restore", "--objects", f"from-{backup}", backup)
        lacking = restored.stderr.partition("error: it lacks these:\n")[2].splitlines()
        damaged = f"batch nightly: the results of cluster {output.parent.name} are missing or damaged"
        if (restored.returncode, lacking) != (3, [damaged]):
            print(ran.stderr.strip())
            failures.append(f"of {store}: {restored.stderr.strip()!r}")
    output.parent.chmod(0o755)
    done(int(bool(failures)), "with one of five results damaged, " + (f"`restore` says of the backup {' and '.join(failures)}" if failures else "both backups have the rest"))

run(steps)
PY
