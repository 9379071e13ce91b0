#!/bin/bash
# Known issue: The logs of a large ended cluster never come from a slow store.
# Expects: `logs` takes an ended cluster (promise V15), and a slow store costs only time (B8). The cluster printed one line, and has 100 MB of
# results. The object store works, and gives 4 MB a second (so 2 GiB at 80 MB a second would do the same). The store is a small S3 server in
# this script. CONTROL=1: it gives 8 MB a second.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill -9 $(jobs -p); wait; cd /; rm -rf "$T"' EXIT
read -r store port < <(python3 -c 'import socket; all = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]; print(*[s.getsockname()[1] for s in all])')
cat > s3.py <<'END'
import email.utils, http.server, itertools, re, sys, time, urllib.parse
rate, objects, parts, ids = float(sys.argv[2]), {}, {}, itertools.count()
class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def log_message(self, *_): pass
    def answer(self, body=b"", status=200):
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        for pair in ("Content-Length", len(body)), ("ETag", '"x"'), ("Last-Modified", email.utils.formatdate(usegmt=True)):
            self.send_header(*pair)
        self.end_headers()
        for start in range(0, 0 if self.command == "HEAD" else len(body), 1 << 20):
            self.wfile.write(piece := body[start:start + (1 << 20)]); time.sleep(len(piece) / rate)
    def serve(self):
        url, body, left = urllib.parse.urlsplit(self.path), bytearray(), int(self.headers.get("Content-Length", 0))
        key, query = urllib.parse.unquote(url.path)[len("/farm/"):], dict(urllib.parse.parse_qsl(url.query, True))
        while left and (piece := self.rfile.read(min(left, 65536))):
            body += piece; left -= len(piece)
        if left: self.close_connection = True
        elif "list-type" in query:
            date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            found = [f"<Contents><Key>{k}</Key><Size>{len(v)}</Size><LastModified>{date}</LastModified></Contents>" for k, v in sorted(objects.items()) if k.startswith(query.get("prefix", ""))]
            self.answer(f"<ListBucketResult>{''.join(found)}</ListBucketResult>")
        elif "uploads" in query:
            parts[id := str(next(ids))] = {}
            self.answer(f"<InitiateMultipartUploadResult><UploadId>{id}</UploadId></InitiateMultipartUploadResult>")
        elif "partNumber" in query: parts.get(query["uploadId"], {})[int(query["partNumber"])] = body; self.answer()
        elif "uploadId" in query:
            whole = b"".join(part for _, part in sorted(parts.pop(query["uploadId"]).items()))
            objects.update({key: whole} if self.command == "POST" else {})
            self.answer('<CompleteMultipartUploadResult><ETag>"x"</ETag></CompleteMultipartUploadResult>')
        elif "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode()); [objects.pop(k, None) for k in keys]
            self.answer("<DeleteResult>" + "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys) + "</DeleteResult>")
        elif self.command == "PUT": objects[key] = bytes(body); self.answer()
        elif self.command == "DELETE": objects.pop(key, None); self.answer()
        else: self.answer(objects.get(key, b""), 200 if key in objects else 404)
    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Store).serve_forever()
END
python3 s3.py $store $([ -n "${CONTROL:-}" ] && echo 8e6 || echo 4e6) > s3.log 2> s3.errors &
export AWS_ACCESS_KEY_ID=made-up AWS_SECRET_ACCESS_KEY=made-up AWS_REGION=us-east-1 AWS_ENDPOINT=http://127.0.0.1:$store AWS_ALLOW_HTTP=true
export LOCKSTEP_SERVER=http://127.0.0.1:$port NO_PROXY=127.0.0.1 no_proxy=127.0.0.1; sleep 1
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:$port --data c --objects s3://farm 2> c.log &
"$LOCKSTEP_BIN" agent --name a --listen 127.0.0.1:0 --data a 2> a.log &
for _ in $(seq 100); do lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.2; done
lockstep hosts | grep -qw up || broken "the farm did not start: $(tail -1 c.log)"
printf '[[member]]\nname = "m"\ncommand = ["sh", "-c", "echo the clue; head -c 100000000 /dev/urandom > /dump"]\nresults = ["/dump"]\nverdict = true\n' > e.toml
id=$(lockstep start e.toml) && lockstep wait $id > /dev/null || broken "the cluster did not pass"
SECONDS=0; said=$(timeout 100 "$LOCKSTEP_BIN" logs $id m 2>&1); code=$?
echo "after $SECONDS s, logs exited $code: $said"; [ "$said" = "the clue" ] || exit 1
