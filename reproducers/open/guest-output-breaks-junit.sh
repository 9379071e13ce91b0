#!/bin/sh
# Known issue: A guest's U+FFFF makes the JUnit file invalid.
# Expects: JUnit is written however a run ends, and a guest's output is only text in it (V13, X8). Here one failing guest
# prints U+FFFF, as a database does that ends a key range with it, and no XML parser can read the file, so the results of
# all episodes are lost to CI. CONTROL=1 prints U+FFFD in its place.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
last=$([ "$CONTROL" = 1 ] && echo 275 || echo 277)
cat > scan.toml <<TOML
[[member]]
name = "driver"
command = ["sh", "-c", 'printf "scan of [user, user\\357\\277\\$last) lost a key\\n"; exit 1']
verdict = true
TOML
timeout 30 "$L" run scan.toml --junit junit.xml > /dev/null; [ $? = 1 ] && [ -s junit.xml ] || { echo "it did not fail as planned"; exit 2; }
why=$(python3 -c 'import xml.dom.minidom as m; m.parse("junit.xml")' 2>&1) && { echo "the JUnit file is well-formed"; exit 0; }
echo "the JUnit file is not XML: $(echo "$why" | tail -n 1)"; exit 1
