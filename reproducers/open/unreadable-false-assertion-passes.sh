#!/bin/sh
# Known issue: An assertion that cannot be read passes, if its keys come in another order.
# Expects: "An assertion that cannot be read, or is over 16 MiB, makes the episode `incomplete`" (C15). Here a false
# `always` is (1) over 16 MiB with `details` before `assert_type`, and handed over as the SDKs do, through libvoidstar;
# (2) indented over several lines, as jq prints it. Each gives a notice, and the episode passes.
# CONTROL=1 puts `details` last in the first, and writes the second on one line.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
cat > driver.py <<'PY'
import ctypes, json, sys
kind, control = sys.argv[1], sys.argv[2] == "1"
found = dict(assert_type="always", message="no write is lost", hit=True, must_hit=True, condition=False)
if kind == "large":
    details = {"details": {"lost": "x" * (17 << 20)}}
    line = json.dumps({"antithesis_assert": found | details if control else details | found}).encode()
    ctypes.CDLL("/usr/lib/libvoidstar.so").fuzz_json_data(line, ctypes.c_size_t(len(line)))
else:
    with open("/run/lockstep/assertions", "w") as file:
        print(json.dumps({"antithesis_assert": found}, indent=None if control else 2), file=file)
PY
passed=
for kind in large indented; do
    printf '[[member]]\nname = "driver"\nverdict = true\nfiles = { "/driver.py" = "driver.py" }\ncommand = ["python3", "/driver.py", "%s", "%s"]\n' $kind "${CONTROL:-0}" > $kind.toml
    timeout 50 "$L" run $kind.toml
    case $? in 0) passed="$passed $kind";; 1) grep -q 'exited with' out/$kind/report.json && exit 2;; *) exit 2;; esac
done
[ -z "$passed" ] && { echo "neither episode passed"; exit 0; }
echo "episodes with a false always-assertion passed:$passed"; exit 1
