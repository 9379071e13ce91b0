"""Lets Schemathesis send uploads."""

from typing import Any

import schemathesis


@schemathesis.serializer("application/x-tar")
def write_upload(_context: Any, value: Any) -> bytes:
    return repr(value).encode()
