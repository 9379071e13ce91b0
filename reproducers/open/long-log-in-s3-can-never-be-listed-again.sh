#!/bin/bash
# Known issue: Once the log in a bucket is too long to list in 8 s, though each page comes in time, it is never trimmed again, no controller can start on it, and `backup` and `restore --as-it-is` fail too.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out the refusal of deletions.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *
from slow_s3 import OBJECTS, Handler, SlowS3

class Paging(Handler):
    def serve(self):
        if self.command == "DELETE" and self.server.refuses:
            return self.reply(403, "<Error><Code>AccessDenied</Code></Error>")
        super().serve()
    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def put(self, key, body):
        with self.server.lock:
            is_taken = "If-None-Match" in self.headers and key in self.server.objects
            is_taken or self.server.objects.update({key: body})
        self.reply(412 if is_taken else 200)

    def list_keys(self, prefix, after):
        after = self.server_query().get("continuation-token", after)
        keys = sorted(key for key in list(self.server.objects) if key > after and key.startswith(prefix))
        page, date = keys[:1000], time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2 if len(page) == 1000 else 0)
        rows = "".join(f"<Contents><Key>{key}</Key><Size>{len(self.server.objects.get(key, b''))}</Size><LastModified>{date}</LastModified></Contents>" for key in page)
        more = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1]}</NextContinuationToken>" if keys[1000:] else ""
        self.reply(200, f"<ListBucketResult>{rows}{more}</ListBucketResult>")

    def server_query(self):
        from urllib.parse import parse_qsl, urlparse
        return dict(parse_qsl(urlparse(self.path).query))

def steps(farm):
    s3 = SlowS3(handler=Paging)
    s3.refuses = False
    farm.env |= s3.env | {"HOME": farm.folder}
    controller = ("controller", "--listen", farm.address, "--objects", OBJECTS)
    first = farm.spawn(*controller)
    until(lambda: farm.get("hosts") == [], 30, "the farm")
    s3.refuses, end = not CONTROL, time.monotonic() + 170
    connection = http.client.HTTPConnection(farm.address, timeout=30)
    headers = {"Authorization": f"Bearer {farm.env['LOCKSTEP_TOKEN']}", "Content-Type": "application/json"}
    for nth in range(5200):
        connection.request("PUT", "/v1/teams/t", json.dumps({"weight": 1 + nth % 9}), headers)
        reply = connection.getresponse()
        time.sleep(0.012)
        if reply.read() and reply.status != 200 or time.monotonic() > end:
            done(2, f"harness: change {nth} got {reply.status}, or came too late")
    s3.refuses = False
    entries = lambda: sum("/state/entry-" in key for key in list(s3.objects))
    until(lambda: entries() < 3000, 25)
    first.terminate(), first.wait()
    farm.spawn(*controller)
    if until(lambda: farm.get("hosts") == [], 40):
        done(0, f"a new controller serves, with {entries()} entries in the log")
    codes = [farm.command(*words, "--objects", OBJECTS, seconds=25).returncode for words in (["backup", "backup"], ["restore", "--as-it-is"])]
    done(1, f"with deletions allowed again, {entries()} entries stay, no controller serves, and `backup` and `restore --as-it-is` exit with {codes}")

run(steps)
PY
