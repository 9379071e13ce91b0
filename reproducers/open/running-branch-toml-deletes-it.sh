#!/bin/sh
# Known issue: The command that a failure prints deletes its own input, and the failure's only recording.
# Expects: a failed branch's branch.toml is there "to edit and run afresh" (V11), and a command does not destroy its own
# input. Here the user edits it, and runs the very command that the summary prints. That deletes the edited file, and
# writes a passing run over the failure's output and recording. CONTROL=1 adds `--out elsewhere`.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
cat > e.toml <<'TOML'
[[member]]
name = "server"
command = ["sleep", "1000"]
[[member]]
name = "driver"
command = ["sh", "-c", "sleep 5; exit 1"]
verdict = true
[[branch]]
name = "lose-server"
fault = [{ at = "2s", kill = "server" }]
TOML
file=$(timeout 30 "$L" run e.toml | sed -n 's/.*this branch alone: lockstep run \([^ ]*\).*/\1/p'); [ -f "$file" ] || exit 2
sed -i 's/exit 1/exit 0/' "$file"; cp "$file" edited
timeout 30 "$L" run "$file" $([ "$CONTROL" = 1 ] && echo --out elsewhere) || exit 2
lost=
cmp -s "$file" edited || lost="$lost the edited branch.toml;"
grep -q '"outcome": "fail"' "$(dirname "$file")/report.json" || lost="$lost the failure's recording;"
[ -z "$lost" ] && { echo "the edited file and the failure are still there"; exit 0; }
echo "the suggested command destroyed:$lost"; exit 1
