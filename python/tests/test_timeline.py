"""The timeline, in a real browser and as a trace."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect, sync_playwright

MARKUP = "</script><!--<img src=x onerror=document.title=1><b>&amp;"
EPISODE = f"""
name = "<i>page"
fork_at = "30s"
branch = [{{ name = "calm" }}, {{ name = "killed", fault = [{{ at = "50s", kill = "talker" }}] }}]

[[member]]
name = "talker"
command = ["bash", "-c", 'echo "$0"; for n in {{1..100}}; do echo "tick $n"; sleep 1; done', "{MARKUP}"]
verdict = true
"""


@pytest.fixture(scope="module")
def results(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("timeline")
    (folder / "page.toml").write_text(EPISODE)
    assert subprocess.run(["lockstep", "run", "page.toml"], cwd=folder).returncode == 1
    return folder


@pytest.fixture
def page(results: Path) -> Iterator[Page]:
    subprocess.run(["lockstep", "timeline", "out"], cwd=results, check=True)
    address = (results / "timeline.html").as_uri()
    problems: list[object] = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", lambda request: problems.append(request.url))
        page.goto(address)
        yield page
    assert problems == [address], "the page must have no errors and fetch nothing"


def test_branches_stand_side_by_side_and_output_stays_text(page: Page) -> None:
    expect(page.locator("h2")).to_have_text(["pass <i>page.calm", "fail <i>page.killed"])
    left, right = (section.bounding_box() for section in page.locator("section").all())
    assert left and right and left["y"] == right["y"] and left["x"] < right["x"]
    page.get_by_role("searchbox").fill("script")
    expect(page.locator(".rows div")).to_contain_text([MARKUP, MARKUP])
    assert page.locator("main img, main b, main i").count() == 0


def test_a_click_finds_that_time_and_a_drag_zooms(page: Page) -> None:
    canvas = page.locator("canvas").first
    page.get_by_role("searchbox").fill("tick")
    canvas.click(position={"x": page.evaluate("panels[0].x(panels[0].lines[20][0] - 5e8)"), "y": 40})
    expect(page.locator(".found")).to_contain_text(["tick 20", "tick 20"])
    whole = canvas.screenshot()
    canvas.drag_to(canvas, source_position={"x": 200, "y": 40}, target_position={"x": 300, "y": 40})
    assert canvas.screenshot() != whole
    page.get_by_role("button", name="Whole episode").click()
    assert canvas.screenshot() == whole


def test_a_member_is_drawn_as_off_from_its_kill(page: Page) -> None:
    spans = page.evaluate("pictures.map(({ record }) => outages(record, 0).at(-1).slice(0, 2))")
    assert spans[1] == ["off", 50 * 10**9] and spans[0][1] >= 100 * 10**9


def test_the_trace_has_faults_lines_and_skipped_time(results: Path) -> None:
    subprocess.run(["lockstep", "timeline", "--perfetto", "out"], cwd=results, check=True)
    events = json.loads((results / "timeline.json").read_text())["traceEvents"]
    assert all(event.keys() >= {"ph", "name", "ts", "pid"} for event in events)
    names = {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert [(names[event["pid"]], event["ts"]) for event in events if event.get("cat") == "fault"] == [
        ("<i>page.killed", 50e6)
    ]
    assert sum(event["name"] == MARKUP for event in events) == 2
    assert 90 < max(event["args"]["%"] for event in events if event["name"] == "skipped") <= 100


def test_a_search_draws_its_coverage_and_a_relaunched_member_as_on(tmp_path: Path) -> None:
    (tmp_path / "e.toml").write_text(
        "member = [{ name = 'app', command = ['sh', '-c', 'echo up; mkdir /ran || { sleep 5; exit 1; }; sleep 1h'] },"
        "{ name = 'judge', verdict = true, command = ['sleep', '60'] }]\nsweep = [{ actions = ['crash'], faults = 1 }]"
    )
    assert subprocess.run(["lockstep", "search", "e.toml", "--first", "--jobs=2"], cwd=tmp_path).returncode == 1
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto((tmp_path / "out/search.html").as_uri())
        expect(page.locator("#hits th")).to_have_text(["", "crash", "app"])
        expect(page.locator("#shares")).to_contain_text("failed")
        off_ns = page.evaluate("outages(pictures[0].record, 0).reduce((sum, [, from, to]) => sum + to - from, 0)")
        assert 0 < off_ns < 4e9


HISTORY = """
[[member]]
name = "driver"
command = ["python3", "-c", '''
import sys, time
from lockstep_guest import History
history = History(sys.argv[1], model="list-append")
for steps in [["append", "x", 1]], [["r", "x", [1]]], [["r", "x", []]]:
    history.perform("txn", steps, lambda: time.sleep(1) or steps, node=sys.argv[1])
''', "MARKUP"]
env = { PYTHONPATH = "/run/lockstep" }
verdict = true
"""


class TestHistory:
    @pytest.fixture
    def results(self, tmp_path: Path) -> Path:
        (tmp_path / "history.toml").write_text(HISTORY.replace("MARKUP", MARKUP))
        assert subprocess.run(["lockstep", "run", "history.toml"], cwd=tmp_path).returncode == 1
        return tmp_path

    def test_its_cycle_and_its_rate_are_drawn(self, page: Page) -> None:
        expect(page.locator("figcaption")).to_have_text(f"{MARKUP}: G-single-process")
        expect(page.locator("figure div")).to_contain_text(["T1 ─rw→ T2: read key x as []", "T2 ─"])
        assert page.evaluate("panels[0].historyLanes.map((lane) => lane.name)") == ["rate", "latency", "anomaly"]
        assert "1s in the median" in page.evaluate(
            "panels[0].describe(panels[0].record.members[0].histories[0].periods.at(-1).start_ns, 3)"
        )
        assert page.locator("main img, main b").count() == 0
