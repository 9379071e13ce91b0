#!/bin/bash
# Known issue: With the TAP reporter of `node --test`, errors that differ only in their `cause` are grouped as one failure.
# CONTROL=1 uses that reporter.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
[ "$CONTROL" = 1 ] && reporter=spec || reporter=tap
cat > t.js <<'END'
const cause = new Error(process.env.BUG);
require("node:test")("it", () => { throw new Error("a step failed", { cause }); });
END
cat > e.toml <<END
seed = 1
vars = { bug = "no server" }
member = [{ name = "m", command = ["node", "--test", "--test-reporter=$reporter", "/t.js"], env = { BUG = "{bug}" }, files = { "/t.js" = "t.js" }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml --out old
"$LOCKSTEP_BIN" run e.toml --out new --set bug="a write is lost"
grep -q "a step failed" new/*/m.stdout || exit 2
case $("$LOCKSTEP_BIN" failures new --against old --json | jq .new) in true) exit 0;; false) exit 1;; *) exit 2;; esac
