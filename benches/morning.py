#!/usr/bin/env python3
"""Runs a night of real episodes, of which 3% fail from five causes in varied words, and one that prints a huge log.

It then starts the farm again before each question, so that nothing is in the leader's memory, and times `lockstep
failures` and each view of the page in a real browser.
"""

import json
import shutil
import time

from playwright.sync_api import sync_playwright

from harness import Scratch, episode_text, flags, scratch_for

DRIVER = r"""
sleep 2
n=$((SRANDOM % 900)); printf -v id %08x $SRANDOM
case $((SRANDOM % 500 / 3)) in
0) printf -- '--- FAIL: TestPods (0.%ss)\n    pods_test.go:9: pod web-%s is not ready\nFAIL\n' $n $id;;
1) printf 'Traceback (most recent call last):\n  File "/check.py", line 3, in read\nKeyError: "user-%s"\n' $id;;
2) printf 'Exception in thread "main" kv.StaleRead: term %s\n\tat kv.Client.get(Client.java:7)\n' $n;;
3) printf "thread 'main' (%s) panicked at src/raft.rs:88:5:\ntwo leaders in term %s\n" $n $n;;
4) printf 'lost %s writes of key "%s" on 10.0.0.%s\nFAILED\n' $n $id $((n % 9));;
*) exit 0;;
esac
exit 1
"""
TALKER = """
import sys, time
for nth in range(int(sys.argv[1]) // 100):
    print("request %10d was served in %3d ms by the replica with the shortest queue, and was logged" % (nth, nth % 997), flush=True)
    if nth % 100000 == 0:
        time.sleep(1)
print("the needle")
"""  # noqa: E501


def fill(scratch: Scratch, episodes: int, log_bytes: int) -> str:
    """Runs both batches, and gives the id of the episode with the log."""
    driver = {"name": "driver", "verdict": True, "command": ["bash", "-c", DRIVER]}
    night = {"fork_at": "1s", "member": [driver], "branch": [{"name": f"case{nth}"} for nth in range(1000)]}
    talker = {"name": "talker", "verdict": True, "command": ["python3", "-c", TALKER, str(log_bytes)]}
    more = [f"--repeat={episodes // 1000}", "--keep-passes=report"]
    scratch.lockstep("run", scratch.write(episode_text(night), "night"), "--detach", "--batch=night", *more)
    scratch.lockstep("run", scratch.write(episode_text({"member": [talker]}), "log"), "--detach", "--batch=log")
    while '"state":"running"' in scratch.lockstep("batches", "--json"):
        time.sleep(1)
    return str(json.loads(scratch.lockstep("collect", "log", "--brief", "--json"))["id"])


def measure(scratch: Scratch, talker: str) -> None:
    with sync_playwright() as playwright:
        with scratch.farm() as (farm, _):
            began = time.monotonic()
            groups = [json.loads(line) for line in farm.lockstep("failures", "night", "--json").splitlines()]
            print(f"{time.monotonic() - began:.2f} s  failures: {[group['count'] for group in groups]}")
            assert len(groups) == 5
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        views = ["", "batches", "batches/night", "history", f"batches/night/episodes?cause={groups[0]['signature']}"]
        views += ["batches/night/episodes?name=night.case7", f"episodes/{groups[0]['example']}", f"episodes/{talker}"]
        for view in views + [f"episodes/{talker}?{query}" for query in ["from=0", "from=55", "find=needle"]]:
            with scratch.farm() as (farm, _):
                page.context.clear_cookies()
                page.goto(farm.env["LOCKSTEP_SERVER"])
                page.get_by_label("Token").fill(farm.env["LOCKSTEP_TOKEN"])
                page.get_by_role("button", name="Sign in").click()
                page.get_by_role("button", name="Sign out").wait_for()
                began = time.monotonic()
                reply = page.goto(f"{farm.env['LOCKSTEP_SERVER']}/{view}")
                assert reply and reply.ok
                print(f"{time.monotonic() - began:.2f} s  /{view}")
                if "find=" in view:
                    page.locator("mark").wait_for(timeout=120_000)
                    print(f"{time.monotonic() - began:.2f} s  until the log's last line is found")


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--episodes", type=int, default=100_000)
    parser.add_argument("--log-bytes", type=int, default=10**9)
    args = parser.parse_args()
    with scratch_for(args.lockstep) as scratch:
        with scratch.farm() as (farm, _):
            talker = fill(farm, args.episodes, args.log_bytes)
        measure(scratch, talker)


if __name__ == "__main__":
    main()
