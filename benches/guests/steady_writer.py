"""Writes to etcd once a second for some days, and checks each time that the last write is still there."""

import base64
import http.client
import json
import sys
import time
from typing import Any

KEY = base64.b64encode(b"count").decode()


def main() -> None:
    time.sleep(10)
    etcd = http.client.HTTPConnection("etcd0", 2379)

    def call(path: str, **request: object) -> Any:
        etcd.request("POST", f"/v3/kv/{path}", json.dumps(request))
        return json.load(etcd.getresponse())

    last = None
    for count in range(int(float(sys.argv[1]) * 86_400)):
        value = base64.b64encode(str(count).encode()).decode()
        assert call("put", key=KEY, value=value, prev_kv=True).get("prev_kv", {}).get("value") == last, count
        last = value
        if count % 3600 == 0:
            print(f"{count} writes", flush=True)
        time.sleep(1)


main()
