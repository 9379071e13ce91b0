"""Puts a farm under load and faults, records what clients and guests saw, and checks it against the promises."""

import argparse
import itertools
import json
import os
import random
import secrets
import shutil
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import chance
import features
import resources
from backups import go_back
from batches import Submission, run_reference
from check import Checker
from client import Client, Failed, persist
from deposed import ask_deposed_leader
from episodes import Episode, Episodes
from farm import HOST_FOLDER, TOOLS, Farm
from faults import Faults
from history import Crash, Entry, Traffic, Writer
from nodes import enter_namespaces
from removals import Removals
from replays import replay
from searches import retry, search
from sessions import Action, Handle, Session
from stores import Bucket
from team_work import Teams
from trunks import Scenario

KEEP_SECONDS = 20
"""How long a cancelled batch or a failed cluster stays, so that it meets more faults before it is read again."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("out", type=Path, help="a new folder, for the record and the nodes' disks and logs")
    add("--binary", default="lockstep", help="the program under test")
    add("--seconds", type=float, default=60, help="how long each round of faults lasts")
    add("--rounds", type=int, default=1, help="leaks are measured after each")
    add("--seed", type=int, default=0)
    add("--batches", type=int, default=2, help="clients that submit batches")
    add("--sessions", type=int, default=2, help="clients that step, fork, hold and enter clusters")
    add("--no-teams", action="store_true", help="teams work only while there are no faults")
    add("--no-moves", action="store_true", help="clusters are moved and saved only while there are no faults")
    add("--bulk", type=int, default=2100, help="the size of one batch in each round of faults, to fill several chunks")
    add("--episode", type=Path, action="append", default=[], help="also run this file now and then")
    add("--agents", type=int, default=4, help="how many to start, or with --server to wait for")
    add("--cores", type=int, help="of each agent. With few, a base run's branches reach other hosts")
    add("--server", help="use this farm, with LOCKSTEP_TOKEN, and leave faults to whoever runs it: URL,URL,...")
    add("--controllers", type=int, default=3)
    add("--store", choices=["folder", "s3"], default="folder")
    add("--only", metavar="REGEX", default="", help="inflict only the faults whose names match")
    add("--gap", type=float, default=3, help="the mean seconds before each of the two sources of faults strikes")
    add(
        "--long-share",
        type=float,
        default=0.1,
        help="the share of faults that outlast a host's lease",
    )
    add("--no-sickness", action="store_true", help="no host lacks a file, stalls, or is slow, starved or wrong")
    add("--no-features", action="store_true", help="leave out the load of features.py, and frequent checkpoints")
    return parser.parse_args()


class Recorder:
    def __init__(self, options: argparse.Namespace, client: Client) -> None:
        self.options = options
        self.client = client
        self.lock = threading.Lock()
        self.writer = Writer(options.out / "record.jsonl.gz")
        self.checker = Checker()
        self.prefix = f"check-{secrets.token_hex(3)}"
        self.numbers = itertools.count()
        self.open_batches: list[Submission] = []
        self.removals = Removals(client)
        self.teams = Teams(client, self.prefix)
        self.waiting: deque[tuple[float, Submission | Handle]] = deque()
        """Cancelled batches and failed clusters, each with the time at which to close it."""
        self.extras = [self.load(path) for path in options.episode]

    def load(self, path: Path) -> Episode:
        episode = json.loads(self.client.command("check", "--json", str(path)))
        names = [f"{episode['name']}.{branch['name']}" for branch in episode["branches"]] or [episode["name"]]
        return Episode(path, dict.fromkeys(names))

    def emit(self, entry: Entry) -> None:
        with self.lock:
            self.writer.write(entry)
            for violation in self.checker.judge(entry):
                print(time.strftime("%T"), violation, flush=True)

    def thread(self, job: Callable[[], None], again: Callable[[], bool] = lambda: False) -> threading.Thread:
        def repeat() -> None:
            while True:
                try:
                    job()
                except Exception:
                    self.emit(Crash(kind="crash", node="recorder", text=traceback.format_exc()))
                    time.sleep(1)
                if not again():
                    return

        thread = threading.Thread(target=repeat, daemon=True)
        thread.start()
        return thread

    def new_work(self) -> tuple[str, Episodes]:
        number = next(self.numbers)
        draw = random.Random(f"{self.options.seed} {number}")
        folder = self.options.out / f"work/{number}"
        return f"{self.prefix}-{number}", Episodes(folder, self.options.agents - 1, self.options.seed, draw)

    def reference(self, extras: bool) -> None:
        _, source = self.new_work()
        episodes = self.extras if extras else [*source.with_verdicts(), *source.sweeps(), source.trivial()]
        if not extras:
            episodes += [*source.hard_to_replay(), source.drawn(), source.private("reference"), source.summed()]
            episodes += Scenario(source.folder, None, None, source.draw).with_each_outcome()
            episodes += [] if self.options.server else source.helped(TOOLS / "helper")
            if not self.options.no_features:
                episodes += [*features.episodes(source), features.long_episode(source)]
        self.emit(run_reference(self.client.binary, episodes, self.options.agents, source.folder / "out"))

    def batch(self, calm: bool) -> None:
        name, source = self.new_work()
        episodes = source.with_verdicts()
        if self.extras and source.draw.random() < 0.15:
            episodes.append(source.draw.choice(self.extras))
        self.finish(Submission(self.client, name, episodes, 1 if calm else source.draw.randint(1, 2)), source, calm)

    def sweep(self, calm: bool) -> None:
        """The calm round runs each twice, so that free runs are compared however short the rest is."""
        for _ in range(2):
            name, source = self.new_work()
            episodes = source.sweeps() if calm else source.draw.sample(source.sweeps(), 1)
            self.finish(Submission(self.client, name, episodes, 1), source, calm)

    def probe(self, sickness: str) -> None:
        name, source = self.new_work()
        episodes = source.helped(TOOLS / "helper") if sickness == "lack" else [source.summed()]
        batch = Submission(self.client, name, episodes, 2 * self.options.agents)
        self.finish(batch, source, calm=False)

    def bulk(self) -> None:
        name, source = self.new_work()
        self.finish(Submission(self.client, name, [source.trivial()], self.options.bulk, every=50), source, calm=False)

    def finish(self, batch: Submission, source: Episodes, calm: bool) -> None:
        self.open_batches.append(batch)
        for entry in batch.run(calm):
            self.emit(entry)
        shutil.rmtree(source.folder)

    def cancel(self, calm: bool) -> None:
        """Cancels a batch part way, and removes another in mid-run without cancelling it first."""
        name, source = self.new_work()
        episodes = source.draw.sample(source.with_verdicts(), 4)
        batch = Submission(self.client, name, episodes, 2)
        for entry in batch.run(calm, cancel_after=source.draw.randrange(5)):
            self.emit(entry)
        self.waiting.append((time.monotonic() + KEEP_SECONDS, batch))
        doomed = Submission(self.client, f"{name}-doomed", episodes, 2)
        time.sleep(source.draw.uniform(0, 1))
        self.removals.remove(doomed.path)
        shutil.rmtree(source.folder)
        time.sleep(source.draw.uniform(0, 2))

    def collect(self) -> None:
        """The batch is gone from the farm by the time that its folders are replayed."""
        name, source = self.new_work()
        episodes = source.draw.sample(source.with_verdicts(), 3) + source.hard_to_replay()
        episodes.append(source.draw.choice(source.sweeps() + self.extras))
        batch = Submission(self.client, name, episodes, 1)
        batch.collect(source.folder / "out")
        self.emit(batch.close(self.removals))
        folders = [Path(report["folder"]) for report in batch.entry.get("collected", [])]
        source.draw.shuffle(folders)
        for folder in {folder.name.split(".")[0]: folder for folder in folders}.values():
            self.emit(replay(self.client, folder, source.draw.randint(1, source.hosts)))
        shutil.rmtree(source.folder)
        time.sleep(source.draw.uniform(0, 2))

    def feature(self, calm: bool, is_long: bool, farm: Farm | None = None) -> None:
        """The long episode runs once for each agent. With `farm`, it runs once, and its host is killed."""
        name, source = self.new_work()
        episodes = [features.long_episode(source)] if is_long else features.episodes(source)
        batch = Submission(self.client, name, episodes, self.options.agents if is_long and not farm else 1)
        if farm:
            self.emit(features.kill_after_checkpoints(farm, batch))
        self.emit(features.run(batch, calm, source.folder / "out", self.removals) | {"must_resume": bool(farm)})
        reports = batch.entry.get("collected", [])
        resumed = [report for report in reports if report.get("resumed_at_seconds")]
        for report in resumed if is_long else source.draw.sample(reports, min(3, len(reports))):
            self.emit(replay(self.client, Path(report["folder"]), source.draw.randint(1, source.hosts)))
        shutil.rmtree(source.folder)

    def suite(self) -> None:
        name, source = self.new_work()
        self.emit(features.run_suite(self.client, name, source, self.removals))
        shutil.rmtree(source.folder)
        time.sleep(source.draw.uniform(0, 2))

    def search(self, calm: bool) -> None:
        name, source = self.new_work()
        flaw = "bug" if calm else source.draw.choice(["bug", "bug", "bug", "none", "muted", "no-verdict"])
        first = flaw == "bug" and (calm or source.draw.random() < 0.5)
        out = source.folder / "out"
        entry = search(self.client, name, source.searched(flaw), flaw, out, first=first)
        self.emit(entry)
        found = entry["collected"] or {"findings": [], "folders": []}
        self.removals.remove(f"/batches/{name}", *(f"/clusters/{f['cluster']}/logs" for f in found["findings"]))
        for folder in map(Path, found["folders"][: len(found["findings"])]):
            self.emit(replay(self.client, folder, source.draw.randint(1, source.hosts)))
            mended = calm or source.draw.random() < 0.5
            episode = source.searched("none" if mended else "bug")
            self.emit(retry(self.client, f"{name}-retry", folder, episode, out / "retried", mended=mended))
            self.removals.remove(f"/batches/{name}-retry")
        shutil.rmtree(source.folder)
        time.sleep(source.draw.uniform(0, 2))

    def edit(self, free: bool, again: Callable[[], bool]) -> None:
        name, source = self.new_work()
        host_file = None if self.options.server else HOST_FOLDER / name
        scenario = Scenario(source.folder, host_file, source.draw.randrange(10**6) if free else None, source.draw)
        for entry in scenario.run(self.client, name, source.hosts, self.removals, again):
            self.emit(entry)
        shutil.rmtree(source.folder)

    def session(self, calm: bool, plan: Callable[[Session], list[Action]] = Session.steering) -> None:
        name, source = self.new_work()
        session = Session(self.client, name, source.long_lived(name, 24 if calm else 1), calm, source.draw)
        for cluster in session.run(plan(session), self.removals):
            if cluster.entry["evidence"]:
                self.emit(cluster.close(self.removals))
            else:
                self.waiting.append((time.monotonic() + KEEP_SECONDS, cluster))
        shutil.rmtree(source.folder)
        time.sleep(0.1)

    def trespass(self, calm: bool) -> None:
        name, source = self.new_work()
        for entry in self.teams.trespass(name, source, self.removals, calm):
            self.emit(entry)
        shutil.rmtree(source.folder)

    def fill_cap(self, calm: bool) -> None:
        name, source = self.new_work()
        self.emit(self.teams.fill_cap(name, source, calm))
        shutil.rmtree(source.folder)
        time.sleep(source.draw.uniform(0, 2))

    def fill_farm(self) -> None:
        resources.drain(self.client, True)
        self.emit(self.teams.fill_farm(*self.new_work(), lambda: resources.drain(self.client, False)))

    def watch(self) -> None:
        while self.waiting and self.waiting[0][0] < time.monotonic():
            self.emit(self.waiting.popleft()[1].close(self.removals))
        self.removals.watch()
        self.teams.watch()
        time.sleep(0.3)

    def depose(self, farm: Farm) -> None:
        name, source = self.new_work()
        for entry in ask_deposed_leader(farm, self.client, self.teams, name, source.with_verdicts()[0]):
            self.emit(entry)

    def race(self, farm: Farm) -> None:
        for entry in chance.run(farm, self.client, *self.new_work()):
            self.emit(entry)

    def restore(self, farm: Farm) -> None:
        """It undoes work and leaves objects behind, so it comes after all the rest."""
        for is_lost in False, True:
            for entry in go_back(farm, self.client, self.teams, *self.new_work(), is_lost=is_lost):
                self.emit(entry)

    def round(self, seconds: float, faults: Faults | None, calm: bool = False) -> None:
        end = time.monotonic() + seconds

        def again() -> bool:
            return time.monotonic() < end or (faults is not None and not faults.tried_every_kind())

        threads = [self.thread(lambda: self.batch(calm), again) for _ in range(self.options.batches)]
        threads += [self.thread(lambda: self.session(calm), again) for _ in range(self.options.sessions)]
        threads += [self.thread(partial(job, calm), again) for job in (self.cancel, self.sweep, self.search)]
        threads += [self.thread(job, again) for job in (self.collect, self.watch)]
        threads += [self.thread(partial(self.edit, free, lambda: calm or again()), again) for free in (False, True)]
        if calm or not self.options.no_teams:
            threads += [self.thread(partial(job, calm), again) for job in (self.trespass, self.fill_cap)]
        if not calm and not self.options.no_moves:
            threads.append(self.thread(partial(self.session, calm, Session.moving), again))
        if not self.options.no_features:
            threads += [self.thread(partial(self.feature, calm, is_long), again) for is_long in (False, True)]
            threads.append(self.thread(self.suite, again))
        if self.options.bulk and not calm:
            threads.append(self.thread(self.bulk))
        if faults:
            threads += [self.thread(lambda: faults.strike(self.options.gap), again) for _ in range(2)]
        for thread in threads:
            thread.join()
        # They drain hosts, for which another client's request may rightly be refused.
        for alone in (partial(self.session, calm, Session.moving), self.fill_farm) if calm else ():
            self.thread(alone).join()
        left = self.open_batches + [work for _, work in self.waiting]
        self.open_batches.clear()
        self.waiting.clear()
        with ThreadPoolExecutor(4) as pool:
            for entry in pool.map(lambda work: work.close(self.removals), left):
                self.emit(entry)
        for removal in self.removals.close():
            self.emit(removal)
        for revocation in self.teams.close():
            self.emit(revocation)
        # A request that was held up by a fault may have made a cluster after its session ended.
        for cluster in persist(lambda: self.client.call("GET", "/clusters")):
            if cluster["name"].startswith(self.prefix):
                self.client.delete(f"/clusters/{cluster['id']}")

    def measure(self, farm: Farm) -> None:
        self.emit(resources.settle(farm, self.client, next(iter(self.checker.resources), None)))

    def wait_for_agents(self) -> None:
        def attempt() -> None:
            if sum(host["state"] == "up" for host in self.client.call("GET", "/hosts")) < self.options.agents:
                raise Failed("too few agents are up")

        persist(attempt)

    def run(self, farm: Farm | None) -> None:
        self.wait_for_agents()
        references = [self.thread(lambda: self.reference(extras=False))]
        if self.extras:
            references.append(self.thread(lambda: self.reference(extras=True)))
        draw = random.Random(self.options.seed)
        trivial = Episodes(self.options.out / "work/faults", 1, 0, draw).trivial().path
        faults = None
        if farm:
            only, long_share = self.options.only, self.options.long_share
            faults = Faults(
                farm, self.client, trivial, only, long_share, draw, self.emit, self.probe, not self.options.no_sickness
            )
        for number in range(self.options.rounds + 1):
            if number == 0:
                self.round(0, None, calm=True)
            else:
                self.round(self.options.seconds, faults)
            if farm and faults:
                for node in farm.nodes:
                    faults.revive(node)
                if isinstance(farm.store, Bucket):
                    self.emit(Traffic(kind="traffic", calm=number == 0, requests=farm.store.control("traffic")))
                self.thread(lambda: self.measure(farm)).join()
            print(time.strftime("%T"), f"round {number} of {self.options.rounds} is over", flush=True)
        if farm and not self.options.no_features:
            self.thread(lambda: self.feature(False, True, farm)).join()
        if farm:
            self.thread(lambda: self.race(farm)).join()
        if farm and len(farm.controllers) > 1:
            self.thread(lambda: self.depose(farm)).join()
        if farm:
            self.thread(lambda: self.restore(farm)).join()
        for thread in references:
            thread.join()
        for crash in resources.panics(farm, self.checker.faults) if farm else []:
            self.emit(crash)
        self.writer.close()


def main() -> int:
    options = parse_arguments()
    binary = shutil.which(options.binary)
    if binary is None:
        raise SystemExit(f"there is no program {options.binary}")
    farm = None
    if options.server:
        options.out.mkdir(parents=True)
        client = Client(binary, options.server.split(","), os.environ.pop("LOCKSTEP_TOKEN"))
    else:
        enter_namespaces()
        options.out.mkdir(parents=True)
        token = secrets.token_hex(16)
        farm = Farm(
            binary,
            options.out,
            token,
            agents=options.agents,
            cores=options.cores,
            controllers=options.controllers,
            store=options.store,
            checkpoints=not options.no_features,
        )
        client = Client(binary, farm.servers, token)
    os.environ.pop("LOCKSTEP_SERVER", None)
    os.environ["XDG_CACHE_HOME"] = str(options.out.resolve() / "cache")
    recorder = Recorder(options, client)
    recorder.run(farm)
    return recorder.checker.conclude()


if __name__ == "__main__":
    raise SystemExit(main())
