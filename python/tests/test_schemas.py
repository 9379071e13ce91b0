"""The JSON Schema of episode files, and the OpenAPI description of the farm."""

import json
import os
import subprocess
import sys
import tomllib
from pathlib import Path

import jsonschema
import pytest

from lockstep import Farm

EXAMPLES = sorted(Path(__file__).parents[2].glob("examples/*/*.toml"))


@pytest.fixture(scope="module")
def validator() -> jsonschema.Draft7Validator:
    schema = json.loads(subprocess.check_output(["lockstep", "schema"]))
    jsonschema.Draft7Validator.check_schema(schema)
    return jsonschema.Draft7Validator(schema)


def test_every_example_fits_the_schema(validator: jsonschema.Draft7Validator) -> None:
    files = [tomllib.loads(path.read_text()) for path in EXAMPLES if path.name != "Cargo.toml"]
    assert len(files) > 4
    for file in files:
        validator.validate(file)


@pytest.mark.parametrize(
    "text",
    ["limt = '1s'", "limit = '1 week'", "warp = 'fast'", "member = [{ command = ['a'] }]", "fault = [{ heal = true }]"],
)
def test_the_schema_catches_mistakes(validator: jsonschema.Draft7Validator, text: str) -> None:
    assert not validator.is_valid(tomllib.loads(text))


def test_the_api_does_what_its_description_says(tmp_path: Path) -> None:
    here, episode = Path(__file__).parent, tmp_path / "episode.toml"
    episode.write_text("[[member]]\nname = 'a'\ncommand = ['sh', '-c', 'echo hi; sleep 60']\nverdict = true")
    # Its own farm, since generated requests drain hosts and remove clusters.
    with Farm.local() as farm:
        paused, ended = farm.start(episode, until=30), farm.start(episode)
        ended.wait()
        env = os.environ | {"LOCKSTEP_SERVER": farm.server, "LOCKSTEP_TOKEN": farm.token}
        subprocess.run(["lockstep", "run", episode, "--batch", "finished"], cwd=tmp_path, env=env, check=True)

        env |= {"PAUSED_CLUSTER": paused.id, "ENDED_CLUSTER": ended.id, "PYTHONPATH": str(here)}
        command = [Path(sys.executable).with_name("schemathesis"), "--config-file", here / "schemathesis.toml", "run"]
        target = [f"{farm.server}/openapi.json", "--header", f"Authorization: Bearer {farm.token}"]
        subprocess.run([*map(str, command), *target], cwd=tmp_path, env=env, check=True, timeout=600)
