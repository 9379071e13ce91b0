"""Runs the examples in the manual as they are printed."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from tutorials import follow

from lockstep import Farm

ROOT = Path(__file__).parents[2]


def blocks(page: str, language: str, containing: str) -> list[str]:
    found: list[str] = re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)
    wanted = [block for block in found if containing in block]
    assert wanted
    return wanted


EPISODES = [
    block
    for page in ["README.md", "docs/reference/episodes.md", "docs/reference/faults.md"]
    for block in blocks(page, "toml", "verdict = true")
]


@pytest.mark.parametrize("episode", EPISODES, ids=lambda text: text.split()[0])
def test_whole_episodes_pass(episode: str, tmp_path: Path) -> None:
    (tmp_path / "episode.toml").write_text(episode)
    subprocess.run(["lockstep", "run", "episode.toml"], cwd=tmp_path, check=True)


def test_the_walk_through_one_cluster(lockstep_farm: Farm) -> None:
    (script,) = blocks("docs/reference/commands.md", "sh", "lockstep fork")
    env = os.environ | {"LOCKSTEP_SERVER": lockstep_farm.server, "LOCKSTEP_TOKEN": lockstep_farm.token}
    assert "paused at 50.0s" in subprocess.check_output(["sh", "-ec", script], cwd=ROOT, env=env, text=True)


def test_the_walk_through_a_teams_token(lockstep_farm: Farm) -> None:
    (script,) = blocks("docs/how-to/teams.md", "sh", "token revoke")
    env = os.environ | {"LOCKSTEP_SERVER": lockstep_farm.server, "LOCKSTEP_TOKEN": lockstep_farm.token}
    assert "storage  submit,read" in subprocess.check_output(["sh", "-ec", script], env=env, text=True)


def test_the_pytest_example(pytester: pytest.Pytester) -> None:
    shutil.copy(ROOT / "python/tests/counter.toml", pytester.path)
    pytester.makepyfile(*blocks("docs/how-to/python.md", "python", "import pytest"))
    pytester.runpytest_subprocess().assert_outcomes(passed=2)


def test_the_plain_python_example() -> None:
    (script,) = blocks("docs/how-to/python.md", "python", "Farm.local()")
    assert subprocess.check_output([sys.executable, "-c", script], cwd=ROOT) == b"pass\n"


def test_the_tutorial(tmp_path: Path) -> None:
    lost = "the count went from"
    expected = [(1, lost), (1, "episode.failure-1"), (0, lost), (1, lost), (0, "fdatasync"), (0, "after: 0 of")]
    follow("first-failure.md", tmp_path, expected)


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    if not (anchor and target.is_file()):
        return target.exists()
    headings = re.findall(r"^#+ (.+)", target.read_text().lower(), re.MULTILINE)
    return anchor in [re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings]


def test_links_between_pages_lead_somewhere() -> None:
    pages = [*ROOT.glob("*.md"), *ROOT.glob("[a-z]*/*.md"), *ROOT.glob("docs/*/*.md")]
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):]+)\)", page.read_text())]
    assert links
    assert [f"{page.name}: {link}" for page, link in links if not leads_somewhere(page, link)] == []


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journals_index_names_each_entry(folder: str) -> None:
    listed = re.findall(r"\]\(([^)/]+\.md)\)", (ROOT / folder / "README.md").read_text())
    assert {*listed, "README.md"} == {entry.name for entry in (ROOT / folder).glob("*.md")}
