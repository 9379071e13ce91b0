#!/bin/bash
# Known issue: A false `always` passes if its line is long, split or indented.
# Expects: a false `always` fails the episode, and one that cannot be read makes it `incomplete`; none is lost (docs/episodes.md, "Assertions";
# promises C14, C15). A Node.js driver writes one well-formed line with 20 kB of details to a write stream: first the JSON, then the newline.
# Node.js does each write on another thread of its pool. Two more drivers leave the newline out, and let jq indent the JSON.
# CONTROL=1: the details take 2 kB, and jq gets -c.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
bytes=$([ -n "${CONTROL:-}" ] && echo 2000 || echo 20000)
body='"assert_type": "always", "message": "one leader", "hit": true, "must_hit": true, "condition": false'
cat > stream.sh <<END
exec node -e 'const out = require("fs").createWriteStream("/run/lockstep/assertions");
out.write(JSON.stringify({antithesis_assert: {$body, details: {log: "x".repeat($bytes)}}}), () => out.end("\n"))'
END
cat > unended.sh <<END
printf '{"antithesis_assert": {$body, "details": {"log": "%0${bytes}d"}}}' 0 > /run/lockstep/assertions
END
cat > indented.sh <<END
jq ${CONTROL:+-c} -n '{antithesis_assert: {$body}}' > /run/lockstep/assertions
END
passed=
for name in stream unended indented; do
    printf '[[member]]\nname = "driver"\ncommand = ["sh", "/d.sh"]\nfiles = { "/d.sh" = "%s.sh" }\nverdict = true\n' $name > $name.toml
    lockstep run $name.toml > said && passed="$passed $name"; head -1 said
    grep -q 'driver exited with' said && broken "$name did not run"
done
[ -z "$passed" ] || { echo "these drivers reported a false \`always\`, and their episodes passed:$passed"; exit 1; }
echo "no episode with a false assertion passed"
