"""Rules about the runs of one scenario that was edited again and again."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from history import Edited, EditedRun, Json
from scenario import PORTS

MOST_BRANCHES = 50


def differences(run: EditedRun, wanted: dict[str, Json]) -> Iterator[str]:
    seen = run["seen"] | {"date": run["report"]["date"]}
    for key, value in wanted.items():
        if seen.get(key) != value:
            yield f"{run['report']['cluster']} had the {key} {seen.get(key)!r}, not {value!r}, after {run['step']}"


def no_stale_trunk(edited: Edited) -> Iterator[str]:
    """Each run has the inputs of its own file, whichever base run it grew from."""
    for run in edited["runs"]:
        inputs = run["inputs"]
        keys = "script", "setting", "argument", "variable", "host_file", "cpus", "date"
        yield from differences(
            run, {key: inputs[key] for key in keys} | {"followed": f"[/{inputs['log']}.log] logged\n"}
        )


def files_are_right(edited: Edited) -> Iterator[str]:
    """Whether a host had them from its cache, the object store or its peers."""
    for run in edited["runs"]:
        yield from differences(run, dict.fromkeys(["blob", "mirror"], run["inputs"]["blob"]))


def own_faults_are_felt(edited: Edited) -> Iterator[str]:
    """A branch feels the faults of its file and its own, and none of an earlier file's or a sibling's."""
    for run in edited["runs"]:
        inputs = run["inputs"]
        ports = [port for port in PORTS if port != inputs["cut_port"] or not run["report"]["name"].endswith(".cut")]
        yield from differences(run, {"signals": [inputs["early_signal"], inputs["late_signal"]], "ports": ports})


def by_boot(edited: Edited) -> dict[str, list[EditedRun]]:
    """With no seed, a boot is known by the random bytes that its server drew."""
    runs = defaultdict(list)
    for run in [] if edited["free"] else edited["runs"]:
        runs[run["seen"].get("boot", "")].append(run)
    return runs


def trunks_retire(edited: Edited) -> Iterator[str]:
    for boot, runs in by_boot(edited).items():
        if len(runs) > MOST_BRANCHES:
            yield f"the boot {boot} served {len(runs)} branches"


def fresh_runs_boot(edited: Edited) -> Iterator[str]:
    for boot, runs in by_boot(edited).items():
        if any(run["step"] == "fresh" and run["number"] != runs[0]["number"] for run in runs):
            yield f"a run with --fresh had the boot {boot} of an earlier one"


def branches_have_own_chance(edited: Edited) -> Iterator[str]:
    """A seed that is given makes one branch of two files alike, and no more."""
    runs = edited["runs"]
    files = [run["number"] if edited["free"] else 0 for run in runs]
    # A report has its episode's seed, from which each branch derives one by its name.
    seeds = [(run["report"]["seed"], run["report"]["name"].split(".")[1]) for run in runs]
    draws = [run["seen"].get("chance") for run in runs]
    for what, values in ("seed", seeds), ("random bytes", draws):
        for (_, value), count in Counter(zip(files, values, strict=True)).items():
            if count > 1:
                yield f"{count} branches had the {what} {value}"


def kept_is_as_booted(edited: Edited) -> Iterator[str]:
    """With free computing, a file and a seed give one run, from a cached base run or from boot."""
    first: dict[str, tuple[str, Json]] = {}
    for run in edited["runs"] if edited["free"] else []:
        result = run["report"]["digest"], run["seen"]
        if result != (before := first.setdefault(f"{run['report']['name']} {run['inputs']}", result)):
            yield f"{run['report']['cluster']} gave {result} after {run['step']}, and the same file had given {before}"
