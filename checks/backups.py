"""Backs a farm up and restores it, under load and under controllers that know nothing of it."""

import secrets
import shutil
import signal
from collections.abc import Iterator

from batches import Submission
from client import Client, persist
from episodes import Episodes
from farm import Farm
from history import Entry
from removals import Removals
from team_work import Teams


def back_up(farm: Farm) -> str:
    place = str(farm.folder / f"backup-{secrets.token_hex(4)}")
    farm.administer("backup", place)
    return place


def lose_store(farm: Farm) -> None:
    farm.store.swap("lost")
    farm.store.drop("lost")


def check_backup(farm: Farm) -> None:
    """A restore checks all of a backup, so one that was made under load goes to a location of its own."""
    backup = back_up(farm)
    farm.administer("restore", backup, objects=f"{backup}-restored")
    for folder in backup, f"{backup}-restored":
        shutil.rmtree(folder)


def replace_store(farm: Farm) -> None:
    """No controller runs between the backup and the restore, so nothing may be lost. The old leader then wakes."""
    for node in farm.controllers:
        node.signal([node.process.pid], signal.SIGSTOP)
    try:
        backup = back_up(farm)
        lose_store(farm)
        farm.administer("restore", backup)
        shutil.rmtree(backup)
    finally:
        for node in farm.controllers:
            node.signal([node.process.pid], signal.SIGCONT)


def go_back(farm: Farm, client: Client, teams: Teams, name: str, source: Episodes, *, is_lost: bool) -> Iterator[Entry]:
    """Restores a backup that was made in mid-run, over a store that has moved on or has been lost.

    All that was read before the backup must be there again, deleted since or not, and all that came later is unknown.
    Only a lost store may bring back a token that was revoked since.
    """
    removals, trivial = Removals(client), [source.trivial()]
    ended = Submission(client, f"{name}-ended", [source.with_verdicts()[0], *trivial], 1)
    yield from ended.run(calm=False)
    running = Submission(client, f"{name}-running", trivial, 100, every=10, jobs=2)
    running.follow(5, 0.02)
    kept, early, late = (teams.create("red") for _ in range(3))
    teams.revoke(*early)
    backup = back_up(farm)
    unknown = teams.create("red")
    if not is_lost:
        teams.revoke(*late)
    later = Submission(client, f"{name}-later", trivial, 1)
    yield from later.run(calm=False)
    client.delete(ended.path)
    if is_lost:
        lose_store(farm)
    farm.administer("restore", backup)
    removals.expect_gone(later.path, *(f"/clusters/{cluster}/logs" for cluster in later.entry["outputs"]))
    yield from running.run(calm=False)
    yield from (batch.close(removals) for batch in (ended, running))
    yield from removals.close()
    persist(lambda: kept[1].call("GET", "/token"))
    teams.expect_revoked(*unknown)
    yield from teams.close()
