#!/bin/sh
# Known issue: Results whose names are not UTF-8 overwrite each other.
# Expects: `results` collects each file whole, or a notice says what is left out (L3). Here a member has two files whose
# names are Latin-1 and differ in one letter. Both get one name on the host, the second is written over the first, and the
# episode passes with no notice. CONTROL=1 writes the names in UTF-8.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
if [ "$CONTROL" = 1 ]; then a='\303\244' o='\303\266'; else a='\344' o='\366'; fi
cat > e.toml <<TOML
[[member]]
name = "m"
command = ["sh", "-c", 'mkdir /r; echo first > /r/\$(printf "M${a}ller"); echo second > /r/\$(printf "M${o}ller"); ls /r | wc -l']
results = ["/r"]
verdict = true
TOML
timeout 30 "$L" run e.toml || exit 2
[ "$(cat out/e/m.stdout)" = 2 ] || { echo "the guest did not make two files"; exit 2; }
kept=$(cat out/e/results/m/r/* | sort | tr '\n' ' ')
[ "$kept" = "first second " ] && { echo "both files were collected"; exit 0; }
grep -q '"notices": \[\]' out/e/report.json || { echo "a notice tells of it"; exit 0; }
echo "of two result files only one is there ($kept), and the report has no notice"; exit 1
