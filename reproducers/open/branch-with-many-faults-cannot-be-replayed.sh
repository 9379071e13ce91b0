#!/bin/sh
# Known issue: Nor can one with many faults.
# Expects: an episode may have 10,000 faults, and each branch as many (L1), and a run that is called replayable replays
# (B10, R3). Here each has 6,000, and `replay` refuses the result for having 12,000. CONTROL=1 gives each 5,000.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
python3 - "$([ "$CONTROL" = 1 ] && echo 5000 || echo 6000)" > e.toml <<'PY' || exit 2
import sys
print('limit = "1d"\n[[member]]\nname = "m"\nverdict = true\ncommand = ["sh", "-c", "sleep 20000; exit 1"]')
for table, first in ("fault", 1), ("branch.fault", 7000):
    print('[[branch]]\nname = "b"' * (first > 1))
    for n in range(int(sys.argv[1])): print(f'[[{table}]]\nat = "{first + n}s"\nclock = {{ member = "m", ahead = "1ms" }}')
PY
timeout 50 "$L" run e.toml > /dev/null
case $? in 1) ;; 2) echo "it was refused before anything ran"; exit 0;; *) exit 2;; esac
grep -q '"not_replayable": null' out/e.b/report.json || { echo "the report says that it cannot be replayed"; exit 0; }
timeout 50 "$L" replay out/e.b --out again > /dev/null; code=$?
[ $code = 1 ] && { echo "it replayed"; exit 0; }
echo "a run that is called replayable was refused by replay, with exit code $code"; exit 1
