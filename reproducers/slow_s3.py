"""A small S3 in memory, which answers rightly and as slowly as it is told to. It ignores `If-None-Match`."""

import re
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import TCPServer
from urllib.parse import parse_qsl, unquote, urlparse

OBJECTS = "s3://farm/p"


class SlowS3(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, address: tuple[str, int] = ("127.0.0.1", 0), handler: "type[Handler] | None" = None) -> None:
        super().__init__(address, handler or Handler)
        self.objects: dict[str, bytes] = {}
        self.parts: dict[str, dict[int, bytes]] = {}
        self.requests: list[tuple[str, dict[str, str]]] = []
        """Each one's key and query."""
        self.delay_seconds = 0.0
        """Is added to each request."""
        self.rate: float | None = None
        """The bytes a second that it takes in, over all connections."""
        self.is_full = False
        self.answers = threading.Event()
        """While it is clear, requests stall."""
        self.answers.set()
        self.lock = threading.Lock()
        self.free_at = 0.0
        self.env = {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "us-east-1"}
        self.env |= {"AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}", "AWS_ALLOW_HTTP": "true"}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_bind(self) -> None:
        """The library's would ask DNS for its own name."""
        TCPServer.server_bind(self)
        self.server_port = self.server_address[1]

    def handle_error(self, *_: object) -> None:
        """Clients hang up on a slow server."""

    def pace(self, size: int) -> None:
        if self.rate:
            with self.lock:
                self.free_at = at = max(self.free_at, time.monotonic() - 0.05) + size / self.rate
            time.sleep(max(0, at - time.monotonic()))


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: SlowS3

    def log_message(self, *_: object) -> None:
        pass

    def reply(self, code: int, body: bytes | str = b"", content_range: str | None = None) -> None:
        body = body.encode() if isinstance(body, str) else body
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"x"')
        self.send_header("Last-Modified", self.date_time_string())
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def body(self) -> bytes:
        left, pieces = int(self.headers.get("Content-Length", 0)), []
        while left:
            if not (piece := self.rfile.read(min(left, 65536))):
                raise ConnectionError
            pieces.append(piece)
            left -= len(piece)
            self.server.pace(len(piece))
        return b"".join(pieces)

    def serve(self) -> None:
        url, objects, body = urlparse(self.path), self.server.objects, self.body()
        key, query = unquote(url.path).removeprefix("/farm/"), dict(parse_qsl(url.query, keep_blank_values=True))
        time.sleep(self.server.delay_seconds)
        self.server.answers.wait()
        self.server.requests.append((key, query))
        if "uploads" in query or "uploadId" in query:
            self.upload_in_parts(key, query, body)
        elif self.command == "PUT":
            self.put(key, body)
        elif self.command == "DELETE":
            objects.pop(key, None)
            self.reply(204)
        elif self.command == "POST":
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for each in keys:
                objects.pop(each, None)
            deleted = "".join(f"<Deleted><Key>{each}</Key></Deleted>" for each in keys)
            self.reply(200, f"<DeleteResult>{deleted}</DeleteResult>")
        elif "list-type" in query:
            self.list_keys(query.get("prefix", ""), query.get("start-after", ""))
        else:
            self.download(objects.get(key))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def put(self, key: str, body: bytes) -> None:
        if self.server.is_full:
            self.reply(403, "<Error><Code>QuotaExceeded</Code></Error>")
        else:
            self.server.objects[key] = body
            self.reply(200)

    def upload_in_parts(self, key: str, query: dict[str, str], body: bytes) -> None:
        parts, upload = self.server.parts, query.get("uploadId", uuid.uuid4().hex)
        if "uploads" in query:
            parts[upload] = {}
            self.reply(200, f"<R><UploadId>{upload}</UploadId></R>")
        elif upload not in parts:
            self.reply(404, "<Error><Code>NoSuchUpload</Code></Error>")
        elif self.command == "PUT":
            parts[upload][int(query["partNumber"])] = body
            self.reply(200)
        elif self.command == "POST":
            self.server.objects[key] = b"".join(part for _, part in sorted(parts.pop(upload).items()))
            self.reply(200, '<R><ETag>"x"</ETag></R>')
        else:
            del parts[upload]
            self.reply(204)

    def list_keys(self, prefix: str, after: str) -> None:
        date = time.strftime("<LastModified>%Y-%m-%dT%H:%M:%SZ</LastModified>", time.gmtime())
        found = sorted((key, len(data)) for key, data in self.server.objects.copy().items() if key.startswith(prefix))
        rows = "".join(
            f"<Contents><Key>{key}</Key><Size>{size}</Size>{date}</Contents>" for key, size in found if key > after
        )
        self.reply(200, f"<ListBucketResult>{rows}</ListBucketResult>")

    def download(self, data: bytes | None) -> None:
        if data is None:
            self.reply(404)
        elif wanted := re.match(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first, last = int(wanted[1]), min(int(wanted[2] or len(data)), len(data) - 1)
            self.reply(206, data[first : last + 1], f"bytes {first}-{last}/{len(data)}")
        else:
            self.reply(200, data)
