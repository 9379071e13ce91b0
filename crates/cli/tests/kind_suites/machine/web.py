"""usage: web.py FOLDER CERTIFICATE KEY

A proxy that answers for every host itself, from FOLDER. It prints its port, and then the path of each request.
"""

import ssl
import sys
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


class Handler(SimpleHTTPRequestHandler):
    def do_CONNECT(self) -> None:
        self.send_response(200)
        self.end_headers()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*sys.argv[2:])
        Handler(
            context.wrap_socket(self.connection, server_side=True),
            self.client_address,
            self.server,
            directory=sys.argv[1],
        )

    def do_GET(self) -> None:
        self.path = urlsplit(self.path).path
        print(self.path, flush=True)
        super().do_GET()


server = ThreadingHTTPServer(("127.0.0.1", 0), partial(Handler, directory=sys.argv[1]))
print(server.server_port, flush=True)
server.serve_forever()
