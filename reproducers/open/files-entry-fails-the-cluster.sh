#!/bin/sh
# Known issue: `files` at `/etc/mtab`, or under `/proc`, `/sys` or `/run/lockstep`, panic the guest kernel.
# Expects: "`files` replace what is at their path, the generated files in /etc included" (D8), and input that cannot be used
# is refused with exit code 2 (V1). Here (1) a file at /etc/mtab, or (2) at /proc/cpuinfo, makes the guest kernel panic,
# and (3) a file over a folder of another entry gives "File exists". Each is tried four times and ends as
# `cluster-failed`, exit code 3. CONTROL=1 puts the file at other paths.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
mkdir -p app/conf; echo old > app/conf/a; echo mine > file; failed=
for path in /etc/mtab /proc/cpuinfo /app/conf; do
    [ "$CONTROL" = 1 ] && path=/app/$(basename $path).txt
    printf '[[member]]\nname = "m"\nverdict = true\ncommand = ["grep", "mine", "%s"]\nfiles = { "/app" = "app", "%s" = "file" }\n' $path $path > e.toml
    timeout 30 "$L" run e.toml > log 2>&1
    case $? in 0|2) ;; 1|3) sed -n 2p log; failed="$failed $path";; *) exit 2;; esac
done
[ -z "$failed" ] && { echo "each entry was laid in, or refused"; exit 0; }
echo "the cluster failed for an entry of files at:$failed"; exit 1
