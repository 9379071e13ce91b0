#!/bin/bash
# Known issue: A false assertion passes if it is written to an `sdk.jsonl` outside `$ANTITHESIS_OUTPUT_DIR` that is a symbolic link to a file of another name.
# Expects: the lines of an `sdk.jsonl` count in any folder. CONTROL=1 makes no link.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
echo '{"antithesis_assert": {"assert_type": "always", "message": "one leader", "hit": true, "must_hit": true, "condition": false}}' > line
link='ln -s today.log /logs/sdk.jsonl'; [ "$CONTROL" = 1 ] && link=true
cat > e.toml <<END
[[member]]
name = "driver"
command = ["sh", "-c", "mkdir /logs && $link && cat /line >> /logs/sdk.jsonl"]
files = { "/line" = "line" }
verdict = true
END
timeout 60 "$LOCKSTEP_BIN" run e.toml && { echo "the false assertion passed"; exit 1; }
jq -e '.reason | contains("one leader")' out/e/report.json || exit 2
