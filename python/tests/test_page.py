"""A farm's page, in a real browser."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

MARKUP = "</samp><img src=x onerror=alert(1)><b>&amp;"
EPISODE = f"""
name = "kv"
vars = {{ cause = "lost a write" }}
fork_at = "1s"
branch = [{{ name = "calm" }}, {{ name = "frozen", fault = [{{ at = "50s", freeze = "server" }}] }}]

[[member]]
name = "server"
command = ["python3", "-uc", '''
import socket
listener = socket.create_server(("", 80))
for nth in range(1000):
    listener.accept()[0].send(b"ok")
    print("served", nth, "." * 2000)''']

[[member]]
name = "driver"
verdict = true
results = ["/report.html"]
command = ["python3", "-uc", '''
import socket, sys, time
print(sys.argv[1])
print(sys.argv[1], file=open("/report.html", "w"), end="", flush=True)
for nth in range(400):
    time.sleep(0.25)
    try:
        socket.create_connection(("server", 80), 5).recv(2)
    except TimeoutError:
        sys.exit("{{cause}} " + sys.argv[1])''', "{MARKUP}"]
"""
expect.set_options(timeout=120_000)


@dataclass
class Site:
    folder: Path
    ready: dict[str, str]

    def lockstep(self, *args: str, token: str | None = None) -> subprocess.CompletedProcess[str]:
        env = {"LOCKSTEP_SERVER": self.ready["server"], "LOCKSTEP_TOKEN": token or self.ready["token"]}
        done = subprocess.run(
            ["lockstep", *args], cwd=self.folder, env=os.environ | env, capture_output=True, text=True
        )
        assert done.returncode in (0, 1), done.stderr
        return done

    def json(self, *args: str) -> Any:
        return json.loads(self.lockstep(*args, "--json").stdout)

    def open(self, page: Page, path: str, token: str | None = None) -> None:
        page.goto(path if "://" in path else self.ready["server"] + path)
        sign_in(page, token or self.ready["token"])
        page.get_by_role("button", name="Sign out").wait_for()
        page.wait_for_load_state()


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


@contextmanager
def up(folder: Path, *flags: str) -> Iterator[Site]:
    command = ["lockstep", "up", "--json", "--data", "farm", *flags]
    env = os.environ | {"XDG_STATE_HOME": str(folder / "state")}
    (folder / "kv.toml").write_text(EPISODE)
    with subprocess.Popen(command, cwd=folder, env=env, stdout=subprocess.PIPE) as process:
        try:
            yield Site(folder, json.loads(next(iter(process.stdout or []))))
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    """Three nights, of which the last has a new failure."""
    with up(tmp_path_factory.mktemp("page")) as site:
        for night, cause in [("mon", "lost a write"), ("tue", "lost a write"), ("wed", "two leaders")]:
            flags = [f"--set=cause={cause}", f"--label=commit=c0ffee{night}", "--label=job=nightly"]
            site.lockstep("run", "kv.toml", "--batch", night, *flags)
        yield site


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    problems: list[object] = []
    with browser.new_context(ignore_https_errors=True, permissions=["clipboard-read", "clipboard-write"]) as context:
        context.set_default_timeout(120_000)
        page = context.new_page()
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda said: problems.extend([said.text] * ("Content Security Policy" in said.text)))
        page.on("request", lambda asked: problems.extend([asked.url] * ("://127." not in asked.url)))
        yield page
    assert problems == [], "the page must have no errors, and fetch nothing from elsewhere"


def failure_of(site: Site, batch: str) -> str:
    return str(site.json("failures", batch)["example"])


def test_the_keyboard_leads_from_the_farm_to_a_new_failure(site: Site, page: Page) -> None:
    site.open(page, "/")
    expect(page.locator(".tile").first).to_have_text("1 of 1hosts up")
    with page.expect_navigation():
        page.keyboard.press("b")
    page.keyboard.type("/job=nightly")
    with page.expect_navigation():
        page.keyboard.press("Enter")
    expect(page.locator("tbody th > a:first-child")).to_have_text(["wed", "tue", "mon"])
    for keys, title in [("jjk", "wed failed"), ("j", "kv.frozen fail")]:
        page.keyboard.type(keys)
        with page.expect_navigation():
            page.keyboard.press("Enter")
        expect(page.locator("h1")).to_have_text(title)
    page.get_by_role("button", name="Copy lockstep replay").click()
    expect(page.get_by_text("Copied")).to_be_visible()
    assert page.evaluate("navigator.clipboard.readText()") == f"lockstep replay {failure_of(site, 'wed')}"


def test_a_batch_says_what_is_new_and_lists_its_verdicts(site: Site, page: Page) -> None:
    site.open(page, "/batches/tue")
    expect(page.locator("#causes tbody td")).to_have_text(["1 episode", "50.0%", "mon"])
    expect(page.locator(".cause a")).to_have_text(f"lost a write {MARKUP}")
    expect(page.locator(".new")).to_have_count(0)
    page.get_by_label("Compare with a batch").fill("wed")
    page.get_by_role("button", name="Compare").click()
    expect(page.locator(".new")).to_have_count(1)
    page.get_by_role("link", name="1 episode").click()
    expect(page.locator("tbody th")).to_have_text(["kv.frozen"])
    page.go_back()
    page.get_by_role("link", name="Every verdict").click()
    page.get_by_label("Outcome").select_option("pass")
    page.get_by_role("button", name="Filter").click()
    expect(page.locator("tbody th")).to_have_text(["kv.calm"])


def test_the_history_has_a_cell_for_each_episode_and_cause(site: Site, page: Page) -> None:
    site.open(page, "/history?q=job=nightly")
    expect(page.locator("thead a")).to_have_text(["wed", "tue", "mon"])
    expect(page.locator("#causes td")).to_have_text(["1", "", "", "", "1", "1"])
    expect(page.locator("#episodes tr")).to_have_text(["Episodes", "kv.frozen✕✕✕", "kv.calm✓✓✓"])
    page.locator("#episodes a").first.click()
    expect(page).to_have_url(re.compile(failure_of(site, "wed")))


def test_an_episode_has_its_faults_its_log_and_its_files(site: Site, page: Page) -> None:
    site.open(page, f"/episodes/{failure_of(site, 'wed')}")
    lines = page.locator("#lines > div:not(.event) samp")
    expect(lines.last).to_have_text(f"two leaders {MARKUP}")
    expect(page.locator(".lane .frozen")).to_have_count(1)
    page.locator("#faults a").click()
    expect(page.locator(".wanted samp")).to_have_text('freeze = "server"')
    page.get_by_role("img", name="The activity of server").click(position={"x": 1, "y": 5})
    expect(lines.first).to_have_text(MARKUP)
    assert page.locator("main img").count() == 0

    page.get_by_label("Find in the log").fill("SERVED 17")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("mark")).to_have_count(11)
    page.locator("#lines a").first.click()
    expect(page.locator(".wanted samp")).to_contain_text("served 17 ")
    page.get_by_label("From this cluster time").fill("soon")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#page")).to_contain_text("`soon` is not a cluster time")

    with page.expect_download() as saved:
        page.get_by_role("link", name="results/driver/report.html").click()
    assert (saved.value.suggested_filename, saved.value.path().read_text()) == ("report.html", MARKUP)
    headers = page.request.get(saved.value.url).headers
    assert headers["content-disposition"].startswith("attachment") and "html" not in headers["content-type"]


def test_the_pages_of_a_log_have_each_line_once_in_either_direction(site: Site, page: Page) -> None:
    id = json.loads((site.folder / "out/kv.calm/report.json").read_text())["id"]
    whole = [json.loads(line)["text"] for line in site.lockstep("logs", id, "--json").stdout.splitlines()]
    site.open(page, f"/episodes/{id}")
    for direction, step in [("Earlier", -1), ("Later", 1)]:
        pages = [page.locator("#lines > div:not(.event) samp").all_text_contents()]
        while page.get_by_role("link", name=direction).count():
            with page.expect_navigation():
                page.get_by_role("link", name=direction).click()
            pages.append(page.locator("#lines > div:not(.event) samp").all_text_contents())
        assert len(pages) > 2 and [line for lines in pages[::step] for line in lines] == whole


def test_a_broken_history_shows_its_operations(site: Site, page: Page) -> None:
    steps = enumerate([{"write": 1}, {"read": 2}])
    operations = [{"action": action, "call_ns": 2 * nth, "return_ns": 2 * nth + 1} for nth, action in steps]
    history = {"lockstep_history": {"name": "kv", "key": "x", "operations": operations}}
    (site.folder / "h.json").write_text(json.dumps(history) + "\n")
    (site.folder / "h.toml").write_text(
        "[[member]]\nname = 'm'\nverdict = true\nfiles = { '/h' = 'h.json' }\n"
        "command = ['sh', '-c', 'cat /h >> /run/lockstep/assertions']"
    )
    site.open(page, site.json("run", "h.toml")["page"])
    expect(page.locator("span.bad[title]")).to_have_text("read 2")


def test_a_search_has_its_report(site: Site, page: Page) -> None:
    (site.folder / "s.toml").write_text(
        "member = [{ name = 'app', command = ['sh', '-c', 'mkdir /ran || { echo no restart; exit 1; }; sleep 1h'] },"
        "{ name = 'judge', verdict = true, command = ['sleep', '60'] }]\nsweep = [{ actions = ['crash'], faults = 1 }]"
    )
    (link,) = re.findall(r"watch it at (\S+)", site.lockstep("search", "s.toml", "--first", "-o", "found").stderr)
    site.open(page, link)
    expect(page.get_by_role("img", name="The signs rose")).to_be_visible()
    expect(page.get_by_role("columnheader", name="crash")).to_be_visible()
    page.get_by_role("link", name="no restart").click()
    expect(page.locator("#faults")).to_contain_text("crash")


def test_a_team_sees_only_its_own_until_its_token_is_revoked(site: Site, page: Page) -> None:
    made = site.json("token", "create", "--team", "storage", "--can", "submit,read")
    printed = site.lockstep("run", "kv.toml", "--batch", "own", "-o", "own", token=made["token"]).stdout
    episode, batch = re.findall(r"page: (\S+)", printed)
    page.goto(episode)
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("not this farm's")
    sign_in(page, made["token"])
    expect(page.locator("h1")).to_have_text("kv.frozen fail")
    (cookie,) = page.context.cookies()
    assert cookie["httpOnly"] and made["token"] not in printed + page.content() + cookie["value"]
    assert page.request.get(site.ready["server"] + "/v1/batches").status == 401
    page.goto(batch)
    expect(page.locator(".new")).to_have_count(1)
    others = f"/episodes/{failure_of(site, 'wed')}"
    hidden = [others, f"{others}/file?name=driver.stderr", "/batches/wed@operator", "/batches/wed@operator/episodes"]
    for path in [*hidden, "/batches/own?against=wed@operator"]:
        page.goto(site.ready["server"] + path)
        expect(page.locator("h1")).to_have_text("Not found")
    for path in ["/", "/hosts", "/batches", "/history", "/history?team=operator"]:
        reply = page.goto(site.ready["server"] + path)
        assert reply and reply.ok and "c0ffee" not in page.content()
        assert "Sign in to this farm" in httpx.get(site.ready["server"] + path).text
    site.lockstep("token", "revoke", made["id"])
    expect(page.get_by_role("alert")).to_contain_text("revoked")
    sign_in(page, site.json("token", "create", "--team", "storage", "--can", "submit")["token"])
    expect(page.locator("main")).to_contain_text("lacks the right `read`")


def test_a_new_farms_link_opens_once_and_its_page_follows_a_batch_and_an_outage(tmp_path: Path, page: Page) -> None:
    # An address of its own keeps the port free for the second start.
    with up(tmp_path, "--listen", f"127.80.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}:0") as site:
        page.goto(site.ready["page"])
        expect(page.locator("main")).to_contain_text("No batches yet")
        assert "works only once" in httpx.get(site.ready["page"]).text
        (tmp_path / "e.toml").write_text(
            "warp = 'off'\nmember = [{ name = 'm', verdict = true, command = ['sh', '-c', 'echo hello; sleep 30m'] }]"
        )
        site.lockstep("run", "e.toml", "--batch", "slow", "--detach")
        page.get_by_role("link", name="slow").click()
        page.locator("#running a").click()
        expect(page.locator("#lines samp")).to_have_text(["hello"])
        site.lockstep("cancel", "slow")
        expect(page.locator("h1")).to_have_text("e incomplete")
        page.get_by_role("link", name="Batches").click()
        expect(page.locator("tbody")).to_contain_text("cancelled")
        page.wait_for_load_state()
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    with up(tmp_path, "--listen", site.ready["server"].removeprefix("http://")):
        expect(page.get_by_role("alert")).to_have_count(0)
        page.get_by_role("button", name="Sign out").click()
        sign_in(page, site.ready["token"])
        expect(page.locator("h1")).to_have_text("The farm")
        page.context.clear_cookies()
        expect(page.get_by_label("Token")).to_be_visible()


@pytest.mark.parametrize("by_proxy", [False, True], ids=["own certificate", "proxy"])
def test_browsers_get_the_operators_certificate(by_proxy: bool, tmp_path: Path, page: Page) -> None:
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=farm"
    subprocess.run([*make.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=tmp_path, check=True)
    flags = ["--page-url=https://farm.example"] if by_proxy else ["--page-cert=cert.pem", "--page-key=key.pem"]
    with up(tmp_path, "--hosts=0", "--page-listen=127.0.0.1:0", *flags) as site:
        link = site.lockstep("run", "kv.toml", "--detach", "--batch", "b").stderr.split()[-1]
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        front = f"OPENSSL-LISTEN:{port},bind=127.0.0.1,reuseaddr,fork,cert=cert.pem,key=key.pem,verify=0"
        with subprocess.Popen(["socat", front, site.ready["server"].replace("http://", "TCP:")], cwd=tmp_path) as proxy:
            try:
                assert link.startswith("https://farm.example/") == by_proxy
                link = link.replace("farm.example", f"127.0.0.1:{port}")
                check = ["curl", "--silent", "--retry", "8", "--retry-connrefused", "--cacert", "cert.pem", link]
                assert b"Sign in" in subprocess.check_output(check, cwd=tmp_path)
                site.open(page, link)
                expect(page.locator("h1")).to_have_text("b running")
                assert page.context.cookies()[0]["secure"]
                page.get_by_role("link", name="Farm").click()
                expect(page.locator("main")).to_contain_text("No host has joined")
            finally:
                proxy.terminate()
