"""Rules about what a team's token may see and do, and what share of the farm its team gets."""

from collections.abc import Iterator
from itertools import permutations

from history import Access, Capped, Revocation, Weighed


def tokens_have_their_rights(access: Access) -> Iterator[str]:
    """Within its team a token gets just what it may. A cluster that has failed lacks some of its parts."""
    has_failed = access["statuses"][-1]["state"] == "failed"
    for is_own, can, right, request, answer in access["answers"]:
        if is_own or right == "operator" or (right == "read" and "read-all" in can):
            granted = ["200", "409", "410"] if has_failed and "{live}/" in request else ["200"]
            # Its warp log was only on its hosts.
            granted += ["404"] if has_failed and request.endswith("{live}/warps") else []
            if answer not in (granted if right in can else ("403",)):
                yield f"{request} with {can} got {answer}"


def teams_see_only_their_own(access: Access) -> Iterator[str]:
    """What a team may not see seems not to exist, even if it knows the id or the digest."""
    for is_own, can, right, request, answer in access["answers"]:
        if not is_own and "read-all" not in can and right != "operator" and answer != "404":
            yield f"another team's {request} got {answer}"
    yield from (f"another team's {path} has {items[:2]}" for path, items in access["lists"].items() if items)
    if access["borrowing"] != "400":
        yield f"a batch with another team's upload got {access['borrowing']}"


def teams_touch_only_their_own(access: Access) -> Iterator[str]:
    for is_own, can, right, request, answer in access["answers"]:
        if not is_own and right != "read" and answer not in ("403", "404"):
            yield f"another team's {request} with {can} got {answer}"
    before, after = ((status["state"], status["clock_ns"]) for status in access["statuses"])
    if after != before and after[0] != "failed":
        yield f"its cluster was {before}, and then {after}"


def teams_share_no_trunk(access: Access, teams_by_boot: dict[str, str]) -> Iterator[str]:
    for team, boot in access["boots"].items():
        if teams_by_boot.setdefault(boot, team) != team:
            yield f"two teams had the boot {boot}"


def stays_revoked(revocation: Revocation) -> Iterator[str]:
    if set(revocation["answers"]) != {"401"}:
        yield f"it got {revocation['answers']}"
    if revocation["stream"] == "open":
        yield "its stream stayed open"


def caps_hold(capped: Capped) -> Iterator[str]:
    """Under faults a cluster may fail, and so make room for another."""
    for team in capped["teams"]:
        if team["max_cores"] != capped["cap"] or team["clusters"] > capped["cap"]:
            yield f"its cap is {capped['cap']}, and it stood at {team}"
    if capped["calm"] and capped["refusals"] != ["409", "409"]:
        yield f"a fork and a start past its cap got {capped['refusals']}"
    if [batch["passed"] == batch["episodes"] for batch in capped["batches"][-1]] != [True, True]:
        yield f"its batches ended as {capped['batches'][-1]}"


def priorities_hold(capped: Capped) -> Iterator[str]:
    """Under faults a batch that has lost an attempt waits a moment, and the other may go first."""
    for listed in capped["batches"] if capped["calm"] else []:
        for urgent, other in permutations(listed, 2):
            if urgent["priority"] > other["priority"] and urgent["queued"] and other["queued"] < other["episodes"]:
                yield f"{other} began before all of {urgent}"


def weights_hold(weighed: Weighed) -> Iterator[str]:
    """Each run slot went to the team with the fewest clusters for its weight."""
    for (weight, held), (other_weight, other_held) in permutations(weighed["teams"], 2):
        if (held - 1) * other_weight > other_held * weight:
            yield f"a weight of {weight} got {held} run slots, and one of {other_weight} got {other_held}"
