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
LIMIT_SECONDS = 420
BUG_SHOWS = 1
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


def known_issue(script: Path) -> str:
    line = re.search(r"^# Known issue: (.+)$", script.read_text(), re.MULTILINE)
    assert line, f"{script.name} does not say what is wrong"
    return line[1]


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
    outcome = "the bug shows" if code == BUG_SHOWS else "it could not run"
    assert code == 0, f"{outcome}:\n{log.read_text(errors='replace')[-4000:]}"


# Not strict: some of these bugs show only in most runs, or only on some CPUs.
@pytest.mark.parametrize(
    "script",
    [pytest.param(it, id=it.stem, marks=pytest.mark.xfail(reason=known_issue(it))) for it in scripts("open")],
)
def test_open(script: Path, tmp_path: Path) -> None:
    reproduce(script, tmp_path)


@pytest.mark.parametrize("script", [pytest.param(it, id=it.stem) for it in scripts("mended")])
def test_mended(script: Path, tmp_path: Path) -> None:
    reproduce(script, tmp_path)


def test_the_readme_lists_exactly_the_open_bugs() -> None:
    readme = (HERE.parent / "README.md").read_text()
    listed = re.findall(r"^- (.+) \(\[test\]\(reproducers/open/(.+)\)\)$", readme, re.MULTILINE)
    assert sorted(listed) == sorted((known_issue(it), it.name) for it in scripts("open"))
