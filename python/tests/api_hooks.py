"""Teaches Schemathesis the API's two media types that are not plain JSON."""

import json
from typing import Any

import schemathesis


@schemathesis.serializer("application/x-tar")
def write_upload(_context: Any, value: Any) -> bytes:
    return repr(value).encode()


@schemathesis.deserializer("application/x-ndjson")
def read_last_line(_context: Any, response: schemathesis.Response) -> Any:
    """The schema of such a response is that of each line."""
    return [json.loads(line) for line in response.content.splitlines()][-1]
