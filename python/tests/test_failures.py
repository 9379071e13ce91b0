"""Batches and their failures, through the client."""

from pathlib import Path

from lockstep import Farm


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
