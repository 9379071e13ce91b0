# Known issue: A pipe in packet mode loses bytes.
"""Bytes written just after a pipe turns to packet mode join the last buffer, so short reads keep them."""

import fcntl
import os
import sys

reader, writer = os.pipe()
os.write(writer, b"ab")
fcntl.fcntl(writer, fcntl.F_SETFL, os.O_DIRECT)
os.write(writer, b"cdef")
os.close(writer)
got = b"".join(iter(lambda: os.read(reader, 1), b""))
if got != b"abcdef":
    sys.exit(f"one-byte reads gave {got!r}, and on Linux b'abcdef'")
print("ok")
