"""Batches and their failures, through the client."""

from pathlib import Path

import pytest

from lockstep import Farm, LockstepError


def test_a_failure_is_new_once_and_its_id_leads_to_its_episode(tmp_path: Path) -> None:
    episode = tmp_path / "e.toml"
    episode.write_text(
        "vars = { code = 1 }\n"
        "member = [{ name = 'm', verdict = true, command = ['sh', '-c', 'sleep 2; echo lost it; exit {code}'] }]"
    )
    with Farm.local() as farm:
        for batch, code in [("mon", 0), ("tue", 1), ("wed", 1)]:
            farm.run(episode, out=tmp_path / batch, batch=batch, labels={"commit": batch}, vars={"code": code})
        assert [batch.labels["commit"] for batch in farm.batches()] == ["mon", "tue", "wed"]
        assert farm.failures("mon") == []
        (group,) = farm.failures("wed")
        assert (group.message, group.new, group.first_batch) == ("m exited with 1: lost it", False, "tue")
        assert farm.failures("wed", against=tmp_path / "mon")[0].new
        assert group.example
        (report,) = farm.collect(group.example, out=tmp_path / "one").values()
        assert (report.id, report.failures) == (group.example, [group.failure])
        assert farm.replay(group.example, until=1).now == 1


def test_collecting_a_search_says_where_its_findings_are(tmp_path: Path) -> None:
    episode = tmp_path / "e.toml"
    episode.write_text(
        "computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'\nmember = [\n"
        "{ name = 'a', command = ['sleep', '1d'] },\n"
        "{ name = 'm', verdict = true, command = ['sh', '-c', 'sleep 2; false'] }]"
    )
    with Farm.local() as farm:
        farm._connection.run("search", "--for=1h", "--first", "--batch=s", "--detach", str(episode))
        with pytest.raises(LockstepError, match="is a search"):
            farm.collect("s", out=tmp_path / "out")
    assert (tmp_path / "out/search.json").exists()
