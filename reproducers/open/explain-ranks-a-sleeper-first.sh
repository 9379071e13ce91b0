#!/bin/bash
# Known issue: `explain` ranks a sleeping member above the one that costs most. It fails the `explain` test in 8 runs of 40.
# `explain` puts a member that hardly costs anything above the one that costs nearly all the real time.
#
# Expected: "Real time goes on what is not skipped. `lockstep explain DIR` says on what" (docs/debugging.md). So the
# first of the "Members that kept it awake", and `members[0]` in JSON, is the member that ended 99% of the warps and,
# by explain's own table of threads, used several times the host CPU time of the other.
#
# Trigger: that member's work comes in a million wake-ups, each too short to be charged to the cluster's clock.
# CONTROL=1 has it compute in one burst instead.
#
# Exits 1 if the bug shows, 0 if not, and 2 if the harness failed.
exec python3 - << 'END'
import json, os, subprocess, sys, tempfile

binary = os.environ["LOCKSTEP_BIN"]
restless = "$x++ for 1 .. 100_000_000; sleep" if os.environ.get("CONTROL") else "select undef, undef, undef, 0.005 while 1"
with tempfile.TemporaryDirectory() as work:
    env = {name: value for name, value in os.environ.items() if name not in ("LOCKSTEP_SERVER", "LOCKSTEP_TOKEN")}
    env["XDG_CACHE_HOME"] = work + "/cache"
    with open(work + "/e.toml", "w") as file:
        file.write(f"""limit = '2h'
[[member]]\nname = 'calm'\ncommand = ['perl', '-e', '$x++ for 1 .. 14_000_000; sleep 5400']\nverdict = true
[[member]]\nname = 'restless'\ncommand = ['perl', '-e', '{restless}']\n""")
    try:
        subprocess.run([binary, "run", "e.toml", "--out", "out"], cwd=work, env=env, check=True, timeout=100)
        explained = json.loads(subprocess.check_output([binary, "explain", "out/e", "--json"], cwd=work, env=env))
    except (subprocess.SubprocessError, OSError) as error:
        print(f"HARNESS: {error}")
        sys.exit(2)
timers, first = explained["timers"], explained["members"][0]["name"]
cpu_ms = {name: sum(t["busy_ns"] for t in timers if t["member"] == name) // 10**6 for name in ("calm", "restless")}
print(*explained["members"], sep="\n")
if cpu_ms["restless"] < 2 * cpu_ms["calm"]:
    print(f"HARNESS: the host CPU times in ms are too close: {cpu_ms}")
    sys.exit(2)
print(f"{'OK' if first == 'restless' else 'BUG'}: {first} is ranked first, and the host CPU times in ms are {cpu_ms}")
sys.exit(first != "restless")
END
