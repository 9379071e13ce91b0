"""Runs the reproducers. Those in open/ are expected to fail, and those in mended/ must pass."""

import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
JOURNAL = HERE.parent / "journal"
LIMIT_SECONDS = 900
"""It only ends a script that would hang."""
BUG_SHOWS = 1
LUCK = "Needs luck"
ROOM = "Needs room"
GUEST = """
limit = "1m"

[[member]]
name = "guest"
verdict = true
command = ["python3", "/check.py"]
files = { "/check.py" = "check.py" }
"""


def scripts(folder: str) -> list[Path]:
    return sorted([*HERE.glob(f"{folder}/*.sh"), *HERE.glob(f"{folder}/*.py")])


class BugShows(Exception):
    pass


class CouldNotRun(Exception):
    pass


def remark(script: Path, heading: str) -> str | None:
    line = re.search(rf"^# {heading}: (.+)$", script.read_text(), re.MULTILINE)
    return line[1] if line else None


def known_issue(script: Path) -> str:
    line = remark(script, "Known issue")
    assert line, f"{script.name} does not say what is wrong"
    return line


def reproduce(script: Path, folder: Path) -> None:
    lockstep = shutil.which("lockstep")
    assert lockstep, "lockstep is not on PATH"
    command = [str(script)]
    if script.suffix == ".py":
        shutil.copy(script, folder / "check.py")
        (folder / "episode.toml").write_text(GUEST)
        command = [lockstep, "run", "episode.toml"]
    env = {name: value for name, value in os.environ.items() if not name.startswith("LOCKSTEP_")}
    env |= {"LOCKSTEP_BIN": lockstep, "LOCKSTEP_TREE": str(HERE.parent), "XDG_CACHE_HOME": str(folder / "cache")}
    env["XDG_STATE_HOME"] = str(folder / "state")
    log = folder / "log"
    with log.open("w") as out:
        child = subprocess.Popen(
            command, cwd=folder, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True
        )
    try:
        code = child.wait(LIMIT_SECONDS)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
    said = log.read_text(errors="replace")[-4000:]
    if code == BUG_SHOWS:
        raise BugShows(said)
    if code != 0:
        raise CouldNotRun(said)


def expected_to_fail(script: Path) -> pytest.MarkDecorator:
    """A script that could not run is a failure. So is one that passes, unless it says why it may."""
    if remark(script, ROOM):
        return pytest.mark.xfail(reason=known_issue(script), raises=(BugShows, CouldNotRun), strict=False)
    return pytest.mark.xfail(reason=known_issue(script), raises=BugShows, strict=not remark(script, LUCK))


@pytest.mark.parametrize("script", [pytest.param(it, id=it.stem, marks=expected_to_fail(it)) for it in scripts("open")])
def test_open(script: Path, tmp_path: Path) -> None:
    reproduce(script, tmp_path)


@pytest.mark.parametrize("script", [pytest.param(it, id=it.stem) for it in scripts("mended")])
def test_mended(script: Path, tmp_path: Path) -> None:
    reproduce(script, tmp_path)


def test_the_manual_lists_exactly_the_open_bugs() -> None:
    page = (HERE.parent / "docs/reference/known-issues.md").read_text()
    listed = re.findall(r"^(.+) \(\[test\]\(\.\./\.\./reproducers/open/(.+)\)\)$", page, re.MULTILINE)
    assert sorted(listed) == sorted((known_issue(it), it.name) for it in scripts("open"))


def test_the_journal_indexes_each_of_its_files_once() -> None:
    for folder in (JOURNAL, JOURNAL / "bugs"):
        listed = re.findall(r"^[-|] \[.+?\]\(([^/)]+)\)", (folder / "README.md").read_text(), re.MULTILINE)
        assert sorted(listed) == sorted(it.name for it in folder.glob("*.md") if it.name != "README.md")


def test_the_journal_calls_exactly_the_open_bugs_open() -> None:
    listed = re.findall(r"^\| \[(.+?)\].*\| open \|$", (JOURNAL / "bugs/README.md").read_text(), re.MULTILINE)
    assert sorted(listed) == [it.stem for it in scripts("open")]


def test_the_readme_has_a_line_for_each_known_issue() -> None:
    page = (HERE.parent / "docs/reference/known-issues.md").read_text()
    section = (HERE.parent / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert re.findall(r"^- (.+)\.$", section, re.MULTILINE) == re.findall(r"^### (.+)$", page, re.MULTILINE)
