#!/bin/sh
# Known issue: With S3 at 3 MB/s, a large result is sent again for ever.
# Expects: a slow object store "may cost time, but never changes a verdict or loses an accepted episode": agents keep finished results until
# they can be stored (promises B8, Q1 and Q10). An episode leaves 70 MB of results, and S3 takes in 3 MB/s, so that should take 25 s.
# CONTROL=1 leaves S3 at full speed.
exec python3 -B - <<'PYTHON'
import http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
BIN = os.path.abspath(shutil.which(os.environ["LOCKSTEP_BIN"])); CONTROL = os.environ.get("CONTROL") == "1"
T = tempfile.mkdtemp(); os.chdir(T); S = 10**9; started = []; SERVERS = []
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("LOCKSTEP_", "AWS_", "ETCD")) and not k.lower().endswith("_proxy")}
ENV.update(LOCKSTEP_TOKEN=os.urandom(16).hex(), XDG_CACHE_HOME=T + "/cache", TMPDIR=T)
class Done(Exception): pass
def done(code, text): raise Done(code, text)
def port():
    with socket.socket() as s: s.bind(("127.0.0.1", 0)); return s.getsockname()[1]
def url(p): return f"http://127.0.0.1:{p}"
def spawn(name, *argv, **k):
    with open(f"{T}/{name}.log", "ab") as log:
        started.append(subprocess.Popen(list(map(str, argv)), **dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV) | k))
    return started[-1]
def kill(p): p.kill(); p.wait()
def controller(p, *more): return spawn(f"c{p}", BIN, "controller", "--listen", f"127.0.0.1:{p}", "--data", f"{T}/c{p}", *more)
def agent(name, *more, under=()): return spawn(name, *under, BIN, "agent", "--name", name, "--listen", "127.0.0.1:0", "--data", f"{T}/{name}", *more)
def use(*ports): SERVERS[:] = ports; ENV["LOCKSTEP_SERVER"] = ",".join(map(url, ports))
def api(method, path, body=None, timeout=20, at=None):
    c = http.client.HTTPConnection("127.0.0.1", at or SERVERS[0], timeout=timeout)
    try:
        c.request(method, "/v1/" + path, body if body is None else json.dumps(body), {"Authorization": "Bearer " + ENV["LOCKSTEP_TOKEN"], "Content-Type": "application/json"})
        r = c.getresponse(); text = r.read()
        if "ndjson" in r.getheader("Content-Type", ""): return r.status, [json.loads(l) for l in text.splitlines() if l.strip()]
        return r.status, json.loads(text or "null")
    except (OSError, http.client.HTTPException) as e: return 0, repr(e)
    finally: c.close()
def cli(*argv, timeout=60):
    try: return subprocess.run([BIN, *map(str, argv)], env=ENV, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as e: return subprocess.CompletedProcess(argv, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())
def must(*argv, **k):
    r = cli(*argv, **k)
    return r.stdout.strip() if r.returncode == 0 else done(2, f"harness: {argv[0]} exited {r.returncode}: {r.stderr.strip()[-300:]}")
def until(test, seconds, what=None):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if got := test(): return got
        time.sleep(.1)
    return what and done(2, "harness: timed out waiting for " + what)
def ok(*a, **k): code, body = api(*a, **k); return body if code == 200 else None
def hosts_up(n, **k): until(lambda: sum(h["state"] == "up" for h in ok("GET", "hosts", **k) or []) >= n, 40, "the hosts")
def write(name, text): open(name, "w").write(text)
def run(main):
    signal.signal(signal.SIGTERM, lambda *_: done(2, "harness: stopped"))
    try: main()
    except Done as e: code, text = e.args
    except BaseException: traceback.print_exc(); code, text = 2, "harness: it broke"
    for p in reversed(started): kill(p)
    if os.environ.get("KEEP"): print("kept", T)
    else: subprocess.run(["rm", "-rf", T])
    print(text, flush=True); os._exit(code)
import http.server, re, urllib.parse
class S3(http.server.BaseHTTPRequestHandler):
    """A small, correct S3 in memory. `delay` is added to each request, and `rate` caps the bytes a second that it takes in, over all connections."""
    protocol_version = "HTTP/1.1"; objects, parts, delay, rate, free_at, lock, hook = {}, {}, 0, None, 0, threading.Lock(), None
    def log_message(s, *a): pass
    def reply(s, code, body=b"", **headers):
        s.send_response(code)
        for k, v in ({"Content-Length": len(body), "ETag": '"x"', "Last-Modified": s.date_time_string()} | headers).items(): s.send_header(k, v)
        s.end_headers()
        if s.command != "HEAD": s.wfile.write(body)
    def body(s):
        left, got = int(s.headers.get("Content-Length", 0)), []
        while left:
            got.append(s.rfile.read(min(left, 65536))); left -= len(got[-1])
            if not got[-1]: raise ConnectionError
            if S3.rate:
                with S3.lock: S3.free_at = at = max(S3.free_at, time.monotonic() - .05) + len(got[-1]) / S3.rate
                time.sleep(max(0, at - time.monotonic()))
        return b"".join(got)
    def serve(s):
        u = urllib.parse.urlparse(s.path); key = urllib.parse.unquote(u.path)[len("/farm/"):]; q = dict(urllib.parse.parse_qsl(u.query, True))
        body = s.body(); time.sleep(S3.delay); m, objects = s.command, S3.objects
        if S3.hook and S3.hook(s, key, q): return
        if "uploads" in q: n = os.urandom(8).hex(); S3.parts[n] = {}; s.reply(200, f"<R><UploadId>{n}</UploadId></R>".encode())
        elif "uploadId" in q:
            n = q["uploadId"]
            if n not in S3.parts: s.reply(404, b"<Error><Code>NoSuchUpload</Code></Error>")
            elif m == "PUT": S3.parts[n][int(q["partNumber"])] = body; s.reply(200)
            elif m == "POST": objects[key] = b"".join(v for _, v in sorted(S3.parts.pop(n).items())); s.reply(200, b'<R><ETag>"x"</ETag></R>')
            else: del S3.parts[n]; s.reply(204)
        elif m == "PUT": objects[key] = body; s.reply(200)
        elif m == "DELETE": objects.pop(key, None); s.reply(204)
        elif m == "POST":
            keys = re.findall("<Key>(.*?)</Key>", body.decode()); [objects.pop(k, None) for k in keys]
            s.reply(200, ("<DeleteResult>" + "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys) + "</DeleteResult>").encode())
        elif "list-type" in q:
            now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()); found = sorted(k for k in list(objects) if k.startswith(q.get("prefix", "")))
            s.reply(200, ("<ListBucketResult>" + "".join(f"<Contents><Key>{k}</Key><Size>{len(objects.get(k, ''))}</Size><LastModified>{now}</LastModified></Contents>" for k in found) + "</ListBucketResult>").encode())
        elif (data := objects.get(key)) is None: s.reply(404)
        elif r := re.match(r"bytes=(\d+)-(\d*)", s.headers.get("Range", "")):
            a, b = int(r[1]), min(int(r[2] or len(data)), len(data) - 1); s.reply(206, data[a:b + 1], **{"Content-Range": f"bytes {a}-{b}/{len(data)}"})
        else: s.reply(200, data)
    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve
def start_s3():
    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512
        def handle_error(s, *a): pass
        def get_request(s): c, a = s.socket.accept(); c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1); return c, a
    server = Server(("127.0.0.1", 0), S3); threading.Thread(target=server.serve_forever, daemon=True).start()
    ENV.update(AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", AWS_REGION="us-east-1", AWS_ENDPOINT=url(server.server_port), AWS_ALLOW_HTTP="true")
    return "--objects", "s3://farm/p"

def main():
    use(port()); controller(SERVERS[0], *start_s3()); agent("a"); hosts_up(1); tries = []
    S3.hook = lambda s, key, q: "uploads" in q and tries.append(key)
    write("e.toml", '[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 70000000 /dev/urandom > /root/db"]\nresults = ["/root/db"]\nverdict = true\n')
    S3.rate = None if CONTROL else 3e6; began = time.monotonic()
    must("run", "e.toml", "--batch", "b", "--detach")
    b = until(lambda: (b := ok("GET", "batches/b"))["state"] != "running" and b, int(os.environ.get("WAIT", 100)))
    if not b: done(1, f"no verdict after {time.monotonic() - began:.0f} s: the upload of the results was begun {len(tries)} times, and never finished")
    done(0 if b["passed"] else 1, f"the episode {'passed' if b['passed'] else 'did not pass'} after {time.monotonic() - began:.0f} s and {len(tries)} upload(s)")
run(main)
PYTHON
