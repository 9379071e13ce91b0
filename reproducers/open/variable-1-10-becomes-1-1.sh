#!/bin/sh
# Known issue: `version = 1.10` runs version 1.1.
# Expects: a variable's value "is put in as it is" (V16), or else the file is refused. Here `version = 1.10` is put in as
# 1.1, so the episode tests another version's program and passes, where 1.10 fails. `--set version=1.10` gives 1.10.
# In the same way 0o755 becomes 493 and 1e3 becomes 1000.0. CONTROL=1 writes the value in quotes.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
mkdir 1.1 1.10; printf '#!/bin/sh\nexit 0\n' > 1.1/server; printf '#!/bin/sh\nexit 1\n' > 1.10/server; chmod +x 1.*/server
cat > e.toml <<TOML
[vars]
version = $([ "$CONTROL" = 1 ] && echo '"1.10"' || echo 1.10)

[[member]]
name = "m"
command = ["/app/server"]
files = { "/app" = "{version}" }
verdict = true
TOML
timeout 30 "$L" run e.toml
case $? in
    1) echo "version 1.10 was run"; exit 0;;
    2) echo "the file was refused"; exit 0;;
    0) echo "version = 1.10 ran the program of version 1.1, and passed"; exit 1;;
esac
exit 2
