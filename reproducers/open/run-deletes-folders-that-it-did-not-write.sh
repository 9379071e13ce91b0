#!/bin/sh
# Known issue: `run app.toml -o .` deletes the user's own `app/uploads` and `app/results`.
# Expects: a run deletes no file that Lockstep did not write (promise V12). Here `-o .` puts the results of app.toml into the user's own folder `app`,
# which has `uploads` and `results`. Keeping those files is right, and so is refusing that folder. CONTROL=1 uses another --out.
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT; export XDG_CACHE_HOME=$T/cache
mkdir -p app/uploads app/results; echo mine > app/uploads/photo; echo mine > app/results/table.csv
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > app.toml
out=.; [ -z "$CONTROL" ] || out=out
for _ in 1 2; do timeout 30 "$LOCKSTEP_BIN" run app.toml -o $out > /dev/null 2>&1; done
left=$(cat app/uploads/photo app/results/table.csv 2> /dev/null | grep -c mine)
echo "$left of the user's 2 files are left"; [ "$left" = 2 ]
