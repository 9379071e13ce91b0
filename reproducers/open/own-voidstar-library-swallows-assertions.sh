#!/bin/bash
# Known issue: A member's own `libvoidstar.so` swallows assertions with no notice.
# Expects: programs that use Antithesis's SDKs "work unchanged", and a false `always` fails the episode (docs/episodes.md; promises C14, C15).
# Images that are built for Antithesis often bring a placeholder libvoidstar.so, which its platform replaces. This member has one that does
# nothing. The episode must not pass in silence: a failure, a refusal or a notice would do. CONTROL=1: the member has no such file.
# It needs gcc, and installs the SDK for Python in its own folder.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'cd /; rm -rf "$T"' EXIT
python3 -m pip install -q --target sdk antithesis 2> /dev/null || broken "no SDK"
for name in fuzz_json_data fuzz_get_random fuzz_flush init_coverage_module notify_coverage; do echo "long $name(void) { return 0; }"; done > stub.c
gcc -shared -fPIC stub.c -o stub.so || broken "no gcc"
cat > e.toml <<END
[[member]]
name = "m"
command = ["python3", "-c", "from antithesis.assertions import always; always(False, 'one leader', {})"]
env = { PYTHONPATH = "/sdk" }
files = { "/sdk" = "sdk"$([ -n "${CONTROL:-}" ] || echo ', "/usr/lib/libvoidstar.so" = "stub.so"') }
verdict = true
END
lockstep run e.toml > said 2>&1; code=$?; grep -q 'm exited with' said && broken "the program did not run"
[ $code = 0 ] && ! grep -q notice said && { echo "a false \`always\` passed, with no notice"; exit 1; }
echo "it did not pass in silence: $(head -1 said)"
