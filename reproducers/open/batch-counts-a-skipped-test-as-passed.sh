#!/bin/bash
# Known issue: If a suite runs on a farm with `--each`, the batch's totals count each skipped test among the passes.
# CONTROL=1 has the second test pass.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def steps(farm):
    farm.start()
    os.mkdir("project")
    with open("project/e.toml", "w") as file:
        file.write(f"""[test]
            each = true
            list = ["printf", "0\\\\n{'00' if CONTROL else 77}\\\\n"]
            command = ["sh", "-c", "exit $0"]""")
    said = farm.must("run", "project/e.toml", "--batch", "suite", "--out", "out")
    reports = [json.load(open(path)) for path in glob.glob("out/*/report.json") if "listing" not in path]
    passed = sum(not report.get("skipped") for report in reports)
    if len(reports) != 2 or passed != 1 + CONTROL:
        done(COULD_NOT_RUN, f"harness: {said}")
    counted = farm.get("batches/suite")["passed"]
    done(int(counted != passed), f"{passed} passed, and the batch counts {counted}")

run(steps)
PY
