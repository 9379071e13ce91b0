"""A farm's page, in a real browser."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

import lockstep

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
    env = os.environ | {"XDG_STATE_HOME": str(folder / "state"), "LOCKSTEP_NEW_FARM": time.strftime("%F")}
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
    expect(page.locator("span.bad[title]")).to_have_text("T2: read 2")


def test_the_evidence_of_a_failure_is_shown_as_text(site: Site, page: Page) -> None:
    (site.folder / "evidence.toml").write_text(
        "[[member]]\nname = 'm'\nverdict = true\ncommand = ['false']\non_failure = ['echo', '<b>still here</b>']"
    )
    site.open(page, site.json("run", "evidence.toml")["page"])
    expect(page.get_by_text("the `on_failure` of m printed")).to_be_visible()
    expect(page.get_by_text("<b>still here</b>")).to_be_visible()
    expect(page.get_by_role("link", name="evidence/m.stdout")).to_be_visible()


def test_a_search_has_its_report(site: Site, page: Page) -> None:
    (site.folder / "s.toml").write_text(
        "member = [{ name = 'app', command = ['sh', '-c', 'mkdir /ran || { echo no restart; exit 1; }; sleep 1h'] },"
        "{ name = 'judge', verdict = true, command = ['sleep', '60'] }]\nsweep = [{ actions = ['crash'], faults = 1 }]"
    )
    (link,) = re.findall(r"watch it at (\S+)", site.lockstep("search", "s.toml", "--first", "-o", "found").stderr)
    site.open(page, link)
    expect(page.get_by_role("img", name="The feedback signals rose")).to_be_visible()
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
        form = httpx.get(site.ready["server"] + path)
        assert form.status_code == (200 if path == "/" else 401) and "Sign in to this farm" in form.text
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
def test_browsers_get_the_operators_certificate(by_proxy: bool, tmp_path: Path, page: Page, port: int) -> None:
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=farm"
    subprocess.run([*make.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=tmp_path, check=True)
    flags = ["--page-url=https://farm.example"] if by_proxy else ["--page-cert=cert.pem", "--page-key=key.pem"]
    with up(tmp_path, "--hosts=0", "--page-listen=127.0.0.1:0", *flags) as site:
        link = site.lockstep("run", "kv.toml", "--detach", "--batch", "b").stderr.split()[-1]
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


def write(site: Site, name: str, script: str, keys: str = "", member: str = "m") -> str:
    text = f"{keys}\n[[member]]\nname = '{member}'\nverdict = true\ncommand = ['sh', '-c', '{script}']"
    (site.folder / f"{name}.toml").write_text(text)
    return f"{name}.toml"


def slow(site: Site) -> str:
    return write(site, "slow", "echo hello; sleep 30m", "warp = 'off'")


def test_what_tested_nothing_is_not_green(site: Site, page: Page) -> None:
    keys = "sweep = [{ count = 2, actions = ['signal'], processes = ['absent'] }]"
    file = write(site, "idle", "sleep 60", keys + "\n[[member]]\nname = 'n'\ncommand = ['sleep', '1h']")
    site.lockstep("run", file, "--batch", "untried")
    site.lockstep("search", file, "--batch", "vain", "--for", "1h", "--detach")
    site.open(page, "/batches/vain")
    expect(page.locator("#summary")).to_contain_text("missed a fault")
    site.lockstep("cancel", "vain")
    expect(page.locator("h1")).to_have_text("vain cancelled")
    expect(page.locator("#summary")).not_to_contain_text("still running")
    for path, word in [
        ("/batches/untried", "absent"),
        ("/batches/untried/episodes", "untried"),
        ("/history?q=untried", "incomplete"),
    ]:
        page.goto(site.ready["server"] + path)
        expect(page.locator("main")).to_contain_text(word)
        assert page.locator(".good").count() == 0


def test_a_batch_says_what_it_waits_behind_and_is_not_green_once_cancelled(tmp_path: Path, page: Page) -> None:
    with up(tmp_path, "--hosts=2") as site:
        token = site.json("token", "create", "--team", "small", "--max-cores", "1")["token"]
        site.lockstep("run", write(site, "ok", "true"), slow(site), "-j1", "--repeat=3", "--batch=half", "--detach")
        site.open(page, "/batches/half/episodes")
        expect(page.locator("tbody th")).to_have_text(["ok-0"])
        site.lockstep("run", slow(site), "--repeat=2", "--batch=capped", "--detach", token=token)
        with page.context.new_page() as other:
            other.goto(site.ready["server"] + "/batches")
            expect(other.locator("tbody small")).to_contain_text(["is capped at 1", "--jobs allows 1"])
        assert "--jobs allows 1" in site.lockstep("batches").stdout
        site.lockstep("cancel", "half")
        expect(page.locator("tbody th")).to_have_text(["ok-0", "slow-0"])
        page.goto(site.ready["server"] + "/history")
        expect(page.locator("#episodes tr")).to_have_text(["Episodes", "slow?", "ok…"])
        expect(page.locator("thead .badge")).to_have_text("cancelled")

        page.get_by_role("button", name="Sign out").click()
        page.get_by_label("Token").wait_for()
        site.open(page, "/", site.json("token", "create", "--team", "onlookers", "--can", "read")["token"])
        cores = json.loads(site.lockstep("hosts", "--json").stdout.splitlines()[0])["cores"]
        expect(page.locator(".tile")).to_contain_text([f" of {cores}cores", "1clusters running", "0your team's"])


def test_a_log_is_searched_as_it_is_shown_and_fits_a_phone(site: Site, page: Page) -> None:
    cause = "the follower has lost a write that its leader had acknowledged before the election"
    script = f'printf "\\033[31merror\\033[0m: {cause}\\n"; exit 1'
    report = site.json("run", write(site, "red", script, member="replica-in-the-eastern-zone-of-two"), "--batch=red")
    site.open(page, report["page"] + "?find=error: the")
    expect(page.locator("mark")).to_have_text(["error: the"])
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.locator("#lines samp").evaluate("it => it.clientWidth") > 130
    page.goto(report["page"] + "?find=31m")
    expect(page.locator("#lines > div")).to_have_count(0)
    page.goto(site.ready["server"] + "/history?q=red@operator")
    assert page.get_by_role("rowheader", name=cause).evaluate("it => it.scrollWidth <= it.clientWidth")


def test_a_replay_is_no_recurrence_and_no_reader_is_offered_one(site: Site, page: Page) -> None:
    id = failure_of(site, "wed")
    site.lockstep("replay", id, "--out", "replayed")
    reader = site.json("token", "create", "--team", "readers", "--can", "read,read-all")["token"]
    site.open(page, f"/history?q={id}", reader)
    expect(page.locator("thead .badge")).to_have_text("replay")
    expect(page.locator("#causes .cell")).to_have_class("cell faint")
    page.goto(f"{site.ready['server']}/episodes/{id}")
    expect(page.locator(".command code")).to_have_text([f"lockstep collect {id}"])


def test_filters_take_the_names_in_view_and_a_typo_costs_no_view(site: Site, page: Page) -> None:
    site.lockstep("run", write(site, "ok", "true"), "--repeat=4", "--batch=night-2")
    site.open(page, "/batches/night-2/episodes?name=ok-3")
    expect(page.locator("tbody th")).to_have_text(["ok-3"])
    page.goto(site.ready["server"] + "/batches?q=night-2@operator")
    expect(page.locator("tbody th")).to_have_text(["night-2"])
    page.goto(site.ready["server"] + "/batches/tue?against=wde")
    expect(page.locator("h1")).to_have_text("tue failed")
    expect(page.get_by_role("alert")).to_contain_text("no batch wde")
    page.goto(site.ready["server"] + "/batch/tue")
    expect(page.locator("h1")).to_have_text("Not found")
    assert httpx.get(site.ready["server"] + "/v1/batch").json()["kind"] == "not_found"


def test_an_attempt_that_is_lost_stays_in_view_and_leads_to_the_next(tmp_path: Path, page: Page) -> None:
    with up(tmp_path) as site:
        site.lockstep("run", slow(site), "--batch=b", "--detach")
        site.open(page, "/batches/b")
        page.locator("#running a").click()
        expect(page.locator("#lines samp")).to_have_text(["hello"])
        os.kill(site.json("hosts")["pid"], signal.SIGKILL)
        expect(page.get_by_role("alert")).to_contain_text("is run again in b")
        expect(page.locator("h1, #lines samp")).to_have_text(["slow", "hello"])


def test_an_ended_batch_tells_of_an_outage_and_of_its_expiry(tmp_path: Path, page: Page) -> None:
    listen = f"--listen=127.82.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}:0"
    with up(tmp_path, listen) as site:
        site.lockstep("run", write(site, "ok", "true"), "--batch=b")
        site.open(page, "/batches/b")
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    with up(tmp_path, listen, "--retention=1s") as again:
        assert again.ready["server"] == site.ready["server"]
        expect(page.get_by_role("alert")).to_have_count(0)
        deadline = time.monotonic() + 120
        while again.lockstep("batches", "--json").stdout and time.monotonic() < deadline:
            time.sleep(0.1)
        page.reload()
        expect(page.locator("main")).to_contain_text("may have expired")


def test_a_followers_page_outlasts_a_change_of_leader(tmp_path: Path, page: Page) -> None:
    host, token = f"127.83.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}", os.urandom(16).hex()
    env = os.environ | {"XDG_STATE_HOME": str(tmp_path), "LOCKSTEP_TOKEN": token}
    (tmp_path / "objects").mkdir()
    with ExitStack() as nodes:

        def controller(port: int) -> subprocess.Popen[bytes]:
            command = ["lockstep", "controller", f"--listen={host}:{port}", f"--objects={tmp_path}/objects"]
            command.append(time.strftime("--new-farm=%F"))
            process = nodes.enter_context(subprocess.Popen(command, env=env))
            nodes.callback(process.kill)
            subprocess.run(["curl", "-sf", "--retry", "8", "--retry-connrefused", f"{host}:{port}/readyz"], check=True)
            return process

        leader, _ = controller(7480), controller(7481)
        site = Site(tmp_path, {"server": f"http://{host}:7481", "token": token})
        site.lockstep("run", slow(site), "--batch=b", "--detach")
        site.open(page, "/batches/b")
        expect(page.locator("h1")).to_have_text("b running")
        leader.kill()
        site.lockstep("cancel", "b")
        expect(page.locator("h1")).to_have_text("b cancelled")


def test_a_long_line_is_searched_across_its_cuts_and_paged_without_a_gap(site: Site, page: Page) -> None:
    report = site.json("run", write(site, "wide", 'seq -s "" -f %09g, 70000; exit 1'))
    site.open(page, report["page"] + "?find=000006554,")
    expect(page.locator("mark")).to_have_text(["000006554,"])
    page.goto(report["page"] + "?find=,")
    first = "".join(page.locator("#lines samp").all_text_contents())
    with page.expect_navigation():
        page.get_by_role("link", name="Later").first.click()
    whole = first + "".join(page.locator("#lines samp").all_text_contents())
    assert (len(whole), whole[-10:]) == (700_000, "000070000,")


def test_a_batch_that_stopped_early_says_why_and_its_tiles_add_up(site: Site, page: Page) -> None:
    site.lockstep("run", write(site, "bad", "exit 1"), slow(site), "-j1", "--repeat=3", "--fail-fast=1", "--batch=fast")
    site.open(page, "/batches/fast")
    expect(page.locator("#summary")).to_contain_text("stopped early, since it reached its limit of failures")
    whole, *parts = [int(count) for count in page.locator(".tile strong").all_text_contents()]
    assert (whole, sum(parts)) == (6, 6)
    page.get_by_role("link", name="Every verdict").click()
    page.get_by_role("searchbox", name="Episode").fill("ad-")
    with page.expect_navigation():
        page.get_by_role("button", name="Filter").click()
    expect(page.locator("tbody th")).to_have_text(["bad-0"])


def test_a_link_to_a_line_keeps_its_place_through_signing_in(site: Site, page: Page) -> None:
    link = site.json("run", write(site, "fine", "echo done"))["page"] + "?around=0#log"
    site.open(page, link)
    expect(page).to_have_url(link)
    expect(page.locator(".event:not(.bad) samp")).to_have_text(["m exited with 0"])


def test_a_running_log_gives_later_matches_and_a_drain_is_named(tmp_path: Path, page: Page) -> None:
    script = "echo match one; until [ -e /tmp/go ]; do sleep 0.1; done; echo other; echo match two; sleep 30m"
    with up(tmp_path) as site:
        id = site.lockstep("start", write(site, "live", script, "warp = 'off'")).stdout.strip()
        site.open(page, f"/episodes/{id}?find=match")
        expect(page.locator("#lines samp")).to_have_text(["match one"])
        expect(page.locator("#rest")).to_contain_text("still running")
        site.lockstep("exec", id, "m", "--", "touch", "/tmp/go")
        expect(page.locator("#lines samp")).to_have_text(["match one", "match two"])

        page.locator("h1").select_text()
        expect(page.locator("#held")).to_be_visible()
        page.evaluate("getSelection().removeAllRanges()")
        expect(page.locator("#held")).to_be_hidden()

        api = httpx.Client(base_url=site.ready["server"], headers={"Authorization": f"Bearer {site.ready['token']}"})
        api.put(f"/v1/hosts/{site.json('hosts')['name']}/drain", json={"drain": True}).raise_for_status()
        site.lockstep("run", write(site, "ok", "true"), "--batch=late", "--detach")
        page.goto(site.ready["server"] + "/batches/late")
        expect(page.locator("#summary")).to_contain_text("which is draining")
        page.goto(site.ready["server"] + "/hosts")
        expect(page.locator("#hosts")).to_contain_text(id)
        other = site.json("token", "create", "--team", "others", "--can", "read")["token"]
        seen = site.lockstep("hosts", token=other).stdout
        assert "cannot leave it" in seen and id not in seen


def test_a_controller_that_stands_still_is_reported_and_the_page_goes_on(tmp_path: Path, page: Page) -> None:
    with up(tmp_path) as site:
        site.open(page, "/")
        controller = int(Path(f"/proc/{site.json('hosts')['pid']}/stat").read_text().split()[3])
        os.kill(controller, signal.SIGSTOP)
        try:
            expect(page.get_by_role("alert")).to_contain_text("does not answer")
        finally:
            os.kill(controller, signal.SIGCONT)
        site.lockstep("run", write(site, "ok", "true"), "--batch=after", "--detach")
        expect(page.get_by_role("link", name="after")).to_be_visible(timeout=60_000)


def test_python_passes_a_proxy_that_ends_tls(site: Site, monkeypatch: pytest.MonkeyPatch, port: int) -> None:
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=ingress"
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*make.split(), *extensions], cwd=site.folder, check=True)
    front = f"OPENSSL-LISTEN:{port},bind=127.0.0.1,reuseaddr,fork,cert=cert.pem,key=key.pem,verify=0"
    url, back = f"https://127.0.0.1:{port}", site.ready["server"].replace("http://", "TCP:")
    for name, value in {"LOCKSTEP_TRUST": "system", "SSL_CERT_FILE": site.folder / "cert.pem", "NO_PROXY": "*"}.items():
        monkeypatch.setenv(name, str(value))
    with subprocess.Popen(["socat", front, back], cwd=site.folder) as proxy:
        try:
            subprocess.run(["curl", "-ksf", "--retry", "8", "--retry-connrefused", f"{url}/readyz"], check=True)
            with lockstep.Farm(url, site.ready["token"]) as farm:
                assert "wed" in [batch.id for batch in farm.batches()]
        finally:
            proxy.terminate()
