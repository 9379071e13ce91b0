"""Runs the Compose tutorial as it is printed."""

from pathlib import Path

from tutorials import follow


def test_the_compose_tutorial(tmp_path: Path) -> None:
    expected = [
        (0, ""),
        (0, ""),
        (0, "waits for: redis (healthy)"),
        (0, "1 passed"),
        (0, "finished job-3"),
        (1, "2 of 3 jobs finished"),
        (0, "starting job-"),
        (0, "5 passed"),
    ]
    follow("compose-project.md", tmp_path, expected)
