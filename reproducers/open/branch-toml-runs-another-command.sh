#!/bin/sh
# Known issue: `branch.toml` fills in `{name}` twice, and runs another command.
# Expects: "A value is put in as it is, so braces within it stay" (V16), and branch.toml is the same branch as a plain
# episode (V11). Here a variable holds a template with {name}, which is the one way to pass that text to a program.
# branch.toml has it bare in the command, so it is replaced there: another command runs, and the failure passes.
# CONTROL=1 uses {key}.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
word=$([ "$CONTROL" = 1 ] && echo key || echo name)
cat > e.toml <<TOML
[vars]
template = "/users/{$word}"
[[member]]
name = "server"
command = ["sleep", "1000"]
[[member]]
name = "driver"
command = ["sh", "-c", 'sleep 5; echo "\$0"; case \$0 in *}) exit 1; esac', "{template}"]
verdict = true
[[branch]]
name = "b"
fault = [{ at = "2s", kill = "server" }]
TOML
timeout 30 "$L" run e.toml > /dev/null; [ $? = 1 ] || exit 2
timeout 30 "$L" run out/e.b/branch.toml --out again > /dev/null; code=$?
cmp -s out/e.b/driver.stdout again/e.b/driver.stdout && { echo "branch.toml runs the same command"; exit 0; }
echo "the branch got $(cat out/e.b/driver.stdout) and failed; its branch.toml got $(cat again/e.b/driver.stdout), and exit code $code"; exit 1
