"""Drives Lockstep clusters from Python.

Arguments and attributes in cluster time are seconds, unless their name ends in ``_ns``.
"""

from .cluster import Address, Cluster
from .errors import ClusterEnded, LockstepError, LogTimeout
from .farm import Farm
from .models import (
    Batch,
    BatchConclusion,
    FailureGroup,
    Fault,
    Finding,
    Host,
    LogLine,
    MemberStatus,
    Moment,
    Report,
    Retry,
    Search,
    Status,
    Team,
    Token,
    Warp,
)

__all__ = [
    "Address",
    "Batch",
    "BatchConclusion",
    "Cluster",
    "ClusterEnded",
    "FailureGroup",
    "Farm",
    "Fault",
    "Finding",
    "Host",
    "LockstepError",
    "LogLine",
    "LogTimeout",
    "MemberStatus",
    "Moment",
    "Report",
    "Retry",
    "Search",
    "Status",
    "Team",
    "Token",
    "Warp",
]
