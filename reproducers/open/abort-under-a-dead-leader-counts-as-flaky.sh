#!/bin/bash
# Known issue: After two controller deaths an episode is falsely `flaky`. It fails `test_every_promise_holds_under_faults` in 2 runs of 5.
# An attempt that the farm itself gave up is blamed on the episode, if the leader dies before that attempt has ended.
#
# Expected: an attempt that was lost to a stalled host is the farm's doing. It does not make the episode `flaky`, and
# it is not one of the four attempts that the episode may lose by itself (promise Q6). A change of leader must not
# alter that (Q9).
#
# Trigger: one host of a spread cluster stalls until it is fenced, and the leader tells the other host to give up its
# part. The controller is killed and started again before it hears that this part has ended. To keep that moment open,
# the other host stalls for three seconds too. CONTROL=1 has the same stalls, and leaves the controller alone.
#
# Exits 1 if the bug shows, 0 if not, and 2 if the harness failed.
exec python3 - << 'END'
import json, os, shutil, signal, socket, subprocess, sys, tempfile, time

binary, work = os.environ["LOCKSTEP_BIN"], tempfile.mkdtemp()
os.chdir(work)
with socket.create_server(("127.0.0.1", 0)) as probe:
    address = f"127.0.0.1:{probe.getsockname()[1]}"
os.environ.update(LOCKSTEP_SERVER=f"http://{address}", LOCKSTEP_TOKEN="0123456789abcdef" * 2, XDG_CACHE_HOME=work + "/cache")
with open("e.toml", "w") as file:
    file.write("warp = 'off'\nspread = 2\n[[member]]\nname = 'm'\ncount = 2\nverdict = true\ncommand = ['sleep', '4']\n")
started = []


def start(*args):
    started.append(subprocess.Popen([binary, *args], stderr=open(args[0] + ".log", "a")))
    return started[-1]


def lockstep(*args):
    done = subprocess.run([binary, *args, "--json"], capture_output=True, timeout=60)
    return [json.loads(line) for line in done.stdout.splitlines()]


def until(what, is_so):
    deadline = time.monotonic() + 20
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.05)


def trial():
    start_controller = lambda: start("controller", "--listen", address, "--data", "c")
    controller = start_controller()
    a, b = (start("agent", "--name", name, "--data", name, "--listen", "127.0.0.1:0") for name in "ab")
    until("the hosts join", lambda: [host.get("state") for host in lockstep("hosts")] == ["up", "up"])
    lockstep("run", "e.toml", "--detach", "--batch", "batch")
    until("it runs", lambda: any(cluster["state"] == "running" for cluster in lockstep("status")))
    b.send_signal(signal.SIGSTOP)
    time.sleep(7.5)
    a.send_signal(signal.SIGSTOP)
    until("b is fenced", lambda: "host lost" in open("controller.log").read())
    time.sleep(0.3)
    if not os.environ.get("CONTROL"):
        controller.kill()
        controller.wait()
    a.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    b.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        start_controller()
        until("the controller is back", lambda: any("name" in host for host in lockstep("hosts")))
    (report,) = lockstep("collect", "batch", "--out", "out")
    words = f"{report['outcome']}, flaky={report['flaky']}, after {report['retries']}"
    return (1, f"BUG: {words}") if report["flaky"] or report["outcome"] != "pass" else (0, f"OK: {words}")


try:
    code, words = trial()
except Exception as error:
    code, words = 2, f"HARNESS: {error!r}"
finally:
    for process in reversed(started):
        process.send_signal(signal.SIGCONT)
        process.terminate()
        try:
            process.wait(10)
        except subprocess.TimeoutExpired:
            process.kill()
    shutil.rmtree(work, ignore_errors=True)
print(words)
sys.exit(code)
END
