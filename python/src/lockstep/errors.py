"""What the client raises."""

from .models import Report


class LockstepError(Exception):
    """A request was refused, or could not be finished. ``kind`` is the API's, such as ``not_found``."""

    def __init__(self, message: str, kind: str = "unavailable") -> None:
        super().__init__(message)
        self.kind = kind


class ClusterEnded(LockstepError):
    """The cluster got its verdict before the time that was asked for."""

    def __init__(self, report: Report) -> None:
        reason = f": {report.reason}" if report.reason else ""
        super().__init__(f"the cluster ended as {report.outcome} at {report.cluster_seconds:.3f} s{reason}", "conflict")
        self.report = report

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.report,), self.__dict__


class LogTimeout(AssertionError):
    """No log line matched in the cluster time allowed."""
