# Known issue: A socket with a loopback source can connect to another member.
"""A socket whose source is 127.0.0.1 cannot be pointed at another host: EINVAL. Nothing is sent."""

import errno
import socket
import sys

wrong = []
for how in ("bind", "connect"):
    one = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    getattr(one, how)(("127.0.0.1", 0 if how == "bind" else 9))
    result = one.connect_ex(("10.0.0.2", 9))
    if result != errno.EINVAL:
        wrong.append(f"after {how} to loopback, connect gave {errno.errorcode.get(result, 'success')}")
if wrong:
    sys.exit("; ".join(wrong) + " (Linux: EINVAL)")
print("ok")
