#!/bin/sh
# Known issue: A failed branch with a long name cannot be replayed, shrunk or run alone.
# Expects: an episode's name and a branch's may each have 120 bytes (L2), and a failed branch replays, runs alone from its
# branch.toml or with --branch, and shrinks (R3, V10, V11, B10). Here each name has 60 bytes, the report says that the run
# is replayable, and all four commands refuse it. CONTROL=1 uses names of 59 bytes.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
size=$([ "$CONTROL" = 1 ] && echo 59 || echo 60)
name=$(echo leader-election-survives-power-loss-of-a-minority-of-members | cut -c 1-$size)
branch=$(echo lose-the-first-follower-while-the-leader-writes-its-snapshot | cut -c 1-$size)
cat > "$name.toml" <<TOML
[[member]]
name = "driver"
command = ["sh", "-c", "sleep 5; exit 1"]
verdict = true
[[member]]
name = "server"
command = ["sleep", "100"]
[[branch]]
name = "$branch"
fault = [{ at = "1s", kill = "server" }]
TOML
timeout 30 "$L" run "$name.toml" > /dev/null
case $? in 1) ;; 2) echo "the names were refused before anything ran"; exit 0;; *) exit 2;; esac
dir=out/$name.$branch; bad=
grep -q '"not_replayable": null' "$dir/report.json" || { echo "this host cannot record"; exit 2; }
timeout 30 "$L" replay "$dir" --out o1 > /dev/null; [ $? = 1 ] || bad="$bad replay"
timeout 30 "$L" run "$dir/branch.toml" --out o2 > /dev/null 2>&1; [ $? = 1 ] || bad="$bad branch.toml"
timeout 30 "$L" run "$name.toml" --branch "$branch" --out o3 > /dev/null 2>&1; [ $? = 1 ] || bad="$bad --branch"
timeout 30 "$L" shrink "$dir" --out o4 > /dev/null 2>&1; [ $? = 0 ] || bad="$bad shrink"
[ -z "$bad" ] && { echo "the branch ran again in every way"; exit 0; }
echo "a failed branch that is called replayable was refused by:$bad"; exit 1
