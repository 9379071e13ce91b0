#!/bin/bash
# Known issue: `rm` exits with 3 if its controller dies meanwhile, and leaves the clusters that it has not reached. Run it again.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
python3 - <<'END'
import os, socket, subprocess, sys, threading

listener, removals = socket.create_server(("127.0.0.1", 0)), []
def hang_up():
    while True:
        with listener.accept()[0] as connection:
            if connection.recv(65536).startswith(b"DELETE"):
                removals.append(connection)
threading.Thread(target=hang_up, daemon=True).start()
os.environ.update(LOCKSTEP_SERVER="http://%s:%d" % listener.getsockname(), LOCKSTEP_TOKEN="a-token-that-is-long-enough-for-tls")
subprocess.run([os.environ["LOCKSTEP_BIN"], "rm", "0123456789abcdef"], timeout=120)
sys.exit(10 + min(len(removals), 2))
END
case $? in 11) exit 1;; 12) exit 0;; *) exit 2;; esac
