# Known issue: A FIFO on an overlay splits in two at its copy-up.
"""A FIFO of the lower layer stays one pipe when a chmod copies it up. Needs root."""

import ctypes
import os
import sys

if not os.uname().release.startswith("6.1.0-"):
    sys.exit("not run: this changes the machine, so it is only for a guest or the tests' Linux 6.1 under QEMU")
os.makedirs("/tmp/layers")
os.chdir("/tmp/layers")
for name in ("lower", "upper", "work", "merged"):
    os.mkdir(name)
os.mkfifo("lower/pipe")
assert ctypes.CDLL(None).mount(b"none", b"merged", b"overlay", 0, b"lowerdir=lower,upperdir=upper,workdir=work") == 0
early = os.open("merged/pipe", os.O_RDWR | os.O_NONBLOCK)
os.chmod("merged/pipe", 0o600)
os.write(os.open("merged/pipe", os.O_RDWR), b"x")
try:
    os.read(early, 1)
except BlockingIOError:
    sys.exit("a reader from before the copy-up does not hear a writer from after it")
print("ok")
