"""Follows a tutorial as its reader would."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
PINNED = "seed = 1\ndate = '2030-01-01T00:00:00Z'\ncomputing = 'free'\n"
BLOCK = re.compile(r"^(?P<lead>[^\n]*)\n\n```(?P<language>\w+)\n(?P<text>.*?)^```", re.DOTALL | re.MULTILINE)
SAVED = re.compile(r"(?P<how>as|end of) `(?P<name>[\w.]+)`:$")


def follow(tutorial: str, folder: Path, expected: list[tuple[int, str]]) -> None:
    """Saves the page's files and runs its commands, in order, beside a checkout named `lockstep`.

    A block is a file if the line before it ends with "as `NAME`:", or with "end of `NAME`:" to append to one.
    `expected` has, for each command, its exit code and words that both its output and the page must have.
    """
    page = (ROOT / "docs/tutorials" / tutorial).read_text()
    (folder / "lockstep").symlink_to(ROOT)
    remaining = list(expected)
    for block in BLOCK.finditer(page):
        if saved := SAVED.search(block["lead"]):
            path = folder / saved["name"]
            start = path.read_text() if saved["how"] == "end of" else PINNED if path.suffix == ".toml" else ""
            path.write_text(start + block["text"])
        elif block["language"] == "sh":
            for command in block["text"].splitlines():
                if command.startswith("cd "):
                    folder /= command.removeprefix("cd ")
                else:
                    code, words = remaining.pop(0)
                    assert words in page
                    check(command, folder, code, words)
    assert not remaining


def check(command: str, folder: Path, code: int, words: str) -> None:
    # With one job, a search tries its branches in the same order each time.
    script = command.replace("--first", "--first --jobs 1")
    done = subprocess.run(["sh", "-c", script], cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert (done.returncode, words in done.stdout) == (code, True), f"{command}\n{done.stdout}"
