#!/bin/bash
# Known issue: A deletion that is held up on its way to S3 for over half a minute can land after a restore, and delete results that it brought back. A second restore brings them back again.
# CONTROL=1 has it land before the restore.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
import threading
from pathlib import Path
from nodes import *
from slow_s3 import OBJECTS, Handler, SlowS3

def steps(farm):
    sent, lands = threading.Event(), threading.Event()
    class Late(Handler):
        def body(self):
            body = super().body()
            if self.command == "POST" and b"/results/" in body:
                sent.set()
                lands.wait()
            return body

    def land():
        lands.set()
        until(lambda: not any("/results/" in key for key in list(s3.objects)), 60)

    s3 = SlowS3(handler=Late)
    farm.env |= s3.env
    farm.start("--objects", OBJECTS)
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    farm.must("run", "e.toml", "--batch", "b")
    farm.must("backup", "--objects", OBJECTS, "backup")
    farm.must("cancel", "b", "--delete")
    until(sent.is_set, 60, "the deletion")
    if CONTROL:
        land()
    if farm.command("restore", "--objects", OBJECTS, "backup", seconds=120).returncode:
        done(COULD_NOT_RUN, "harness: the restore failed")
    if not CONTROL:
        land()
    until(lambda: farm.get("batches/b"), 60, "the restored farm")
    ran = farm.command("collect", "b", "--out", "again")
    done({0: 0, 3: 1}.get(ran.returncode, 2), f"`collect` exited with {ran.returncode}: {ran.stderr}")

run(steps)
PY
