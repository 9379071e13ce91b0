#!/bin/bash
# Known issue: A `start` or `fork` that a proxy passes on after its command was killed leaves a cluster, which stays until somebody removes it.
# Expects: a command that is killed before it has an id leaves no cluster. A proxy keeps the request of `start`, and passes it on
# once that command is dead.
# CONTROL=1 never passes it on.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" LOCKSTEP_BIN
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 600); do [ -s farm/env ] && break; sleep 0.1; done
. ./farm/env || exit 2
echo "member = [{ name = 'm', command = ['sleep', '999'] }]" > e.toml
timeout 60 python3 - <<'END' || { echo 'harness: the proxy failed'; exit 2; }
import http.client, http.server, os, subprocess
class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        self.server.is_done = (self.command, self.path) == ("POST", "/v1/clusters")
        if self.server.is_done:
            command.kill(); command.wait()
            if os.environ.get("CONTROL") == "1":
                return
        farm = http.client.HTTPConnection(os.environ["LOCKSTEP_SERVER"].removeprefix("http://"))
        farm.request(self.command, self.path, body, dict(self.headers))
        reply = farm.getresponse(); body = reply.read()
        if not self.server.is_done:
            self.send_response_only(reply.status); self.end_headers(); self.wfile.write(body)
    do_POST = do_PUT = do_HEAD = do_GET
proxy = http.server.HTTPServer(("127.0.0.1", 0), Proxy); proxy.is_done = False
start = ["start", "e.toml", "--until", "1s", "--server", f"http://127.0.0.1:{proxy.server_port}"]
command = subprocess.Popen([os.environ["LOCKSTEP_BIN"], *start])
while not proxy.is_done:
    proxy.handle_request()
END
for _ in $(seq 10); do
    left=$("$LOCKSTEP_BIN" status --json) || exit 2
    [ -z "$left" ] && { echo 'RIGHT: no cluster is left'; exit 0; }
    sleep 1
done
echo "WRONG: nobody has the id of $(jq -r '.id + ", which is " + .state' <<< "$left")"; exit 1
