#!/bin/sh
# Known issue: An exit just before `limit` or a fault gets the wrong outcome.
# Expects: the first row of the verdict table that applies ends the episode (promises V4, V5). A verdict member that exits with 0
# 5 ms before `limit` gives `pass`, and not `timeout`. One that exits 5 ms before a planned fault gives `incomplete`, and not `pass`.
# One that exits 5 ms before an optional `kill` of its own member gives `pass`, and not `fail`.
# CONTROL=1 has it exit 50 ms before.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
end=9.995; [ "$CONTROL" = 1 ] && end=9.95
members() {
    printf '[[member]]\nname = "server"\ncommand = ["sleep", "100"]\n[[member]]\nname = "client"\nverdict = true\n'
    printf 'command = ["python3", "-c", "import os, time; time.sleep(%s - time.monotonic()); os._exit(0)"]\n' $end
}
{ printf 'latency = "20ms"\nlimit = "10s"\n'; members; } > limit.toml
{ printf 'latency = "20ms"\n'; members; printf '[[fault]]\nat = "10s"\nkill = "server"\n'; } > fault.toml
{ printf 'latency = "20ms"\n'; members; printf '[[fault]]\nat = "10s"\nkill = "client"\noptional = true\n'; } > kill.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run limit.toml fault.toml kill.toml --real-limit 60s --out out
outcome() { python3 -c 'import json, sys; r = json.load(open(sys.argv[1])); assert r["exit_codes"]["client"] == 0; print(r["outcome"])' "out/$1/report.json"; }
a=$(outcome limit) && b=$(outcome fault) && c=$(outcome kill) || { echo "the client did not exit with 0"; exit 2; }
echo "an exit with 0 at $end s gave $a under a limit of 10 s, $b with a fault planned for 10 s, and $c with an optional kill of its member then"
[ "$a $b $c" = "pass incomplete pass" ]
