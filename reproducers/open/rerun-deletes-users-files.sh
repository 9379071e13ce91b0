#!/bin/sh
# Known issue: A later run deletes the user's own `.pcap`, `.core` and `.stdout` files.
# Expects: a later run replaces only the files that it writes in a folder of results, "and leaves any others" (V12).
# Here the user keeps a filtered capture, a copy of the output and a core from `lockstep core` there, under names that
# are no member's, and the next run deletes them without a word. CONTROL=1 gives them other endings.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
printf '[[member]]\nname = "m"\ncommand = ["echo", "hello"]\nverdict = true\n' > e.toml
timeout 30 "$L" run e.toml > /dev/null || exit 2
names="only-raft.pcap before-the-fix.stdout hung-server.core notes.index"
[ "$CONTROL" = 1 ] && names="only-raft.pcapng before-the-fix.txt hung-server.dump notes.md"
for name in $names; do echo mine > out/e/$name; done
timeout 30 "$L" run e.toml > /dev/null || exit 2
gone=; for name in $names; do [ -e out/e/$name ] || gone="$gone $name"; done
[ -z "$gone" ] && { echo "the user's files were left"; exit 0; }
echo "the second run deleted the user's own files:$gone"; exit 1
