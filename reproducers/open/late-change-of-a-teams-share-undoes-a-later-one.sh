#!/bin/bash
# Known issue: A change of a team's share that a proxy delivers late undoes a later one that was confirmed: after Python's `set_share(max_cores=1)` and then `set_share(max_cores=50)` have both returned, the cap is 1.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has the proxy drop the request that it answered with 504.
for python in "${PYTHON:-python3}" "$LOCKSTEP_TREE/.venv/bin/python" ""; do "$python" -B -c 'import httpx, pydantic' 2> /dev/null && break; done
[ -n "$python" ] || { echo "it needs a Python with httpx and pydantic: set PYTHON"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers:$LOCKSTEP_TREE/python/src exec "$python" -B - <<'PY'
import http.server, threading
from nodes import *

def steps(farm):
    import lockstep
    held, is_armed = [], threading.Event()
    def forward(method, path, body, headers):
        connection = http.client.HTTPConnection(farm.address, timeout=20)
        connection.request(method, path, body, headers)
        return connection.getresponse()
    class Proxy(http.server.BaseHTTPRequestHandler):
        def serve(self):
            request = self.command, self.path, self.rfile.read(int(self.headers.get("content-length", 0))), dict(self.headers)
            if self.command == "PUT" and is_armed.is_set():
                is_armed.clear(); held.append(request)
                return self.send_error(504)
            reply = forward(*request); body = reply.read()
            self.send_response_only(reply.status)
            for header in reply.getheaders(): self.send_header(*header)
            self.end_headers(); self.wfile.write(body)
        do_GET = do_PUT = serve
        def log_message(*_): pass
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    url, words = f"http://127.0.0.1:{proxy.server_port}", ("controller", "--listen", farm.address, "--data", "controller")
    leader = farm.spawn(*words)
    until(lambda: farm.get("teams"), 60, "the leader")
    def cap_after_the_late_request(team):
        if not CONTROL: print("the late request got", forward(*held.pop()).status)
        return next(it["max_cores"] for it in farm.get("teams") if it["name"] == team)

    is_armed.set()
    with lockstep.Farm(url, farm.env["LOCKSTEP_TOKEN"]) as client:
        for cap in 1, 50: client.set_share("red", max_cores=cap)
    by_python = cap_after_the_late_request("red")
    is_armed.set()
    for cap in "1", "50": farm.must("teams", "blue", "--max-cores", cap, "--server", url)
    leader.terminate(); leader.wait(); farm.spawn(*words)
    until(lambda: farm.get("teams"), 60, "the next leader")
    by_command = cap_after_the_late_request("blue")
    done(int((by_python, by_command) != (50, 50)), f"50 was confirmed last; the cap is {by_python} after Python, and {by_command} after the command")

run(steps)
PY
