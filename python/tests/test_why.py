"""Finding when a failure became likely."""

from pathlib import Path

from lockstep import Farm

EPISODE = """
fault = [{ at = "3s", relaunch = "m" }]
member = [{ name = "m", verdict = true, command = ["sh", "-c", "mkdir /once && sleep 9"] }]
"""


def test_why_names_the_fault(lockstep_farm: Farm, tmp_path: Path) -> None:
    (tmp_path / "episode.toml").write_text(EPISODE)
    (folder,) = lockstep_farm.run(tmp_path / "episode.toml", out=tmp_path / "out")
    (moment,) = lockstep_farm.why(folder)
    assert [fault.action for fault in moment.faults] == ['relaunch = "m"']
