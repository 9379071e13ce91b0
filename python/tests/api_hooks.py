"""Lets Schemathesis send uploads and deadlines."""

from typing import Any

import schemathesis


@schemathesis.serializer("application/x-tar")
def write_upload(_context: Any, value: Any) -> bytes:
    return repr(value).encode()


@schemathesis.hook
def before_call(_context: Any, case: schemathesis.Case[Any], _kwargs: Any) -> None:
    """A schema takes 45.0 for an integer, and the farm does not."""
    if isinstance(case.body, dict) and isinstance(value := case.body.get("deadline_ms"), float) and value.is_integer():
        case.body["deadline_ms"] = int(value)
