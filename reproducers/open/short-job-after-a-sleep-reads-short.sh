#!/bin/bash
# Known issue: A job of up to about 1 ms that follows a sleep can take half as long as on Linux, so it can meet a deadline that it would miss there.
# Needs luck: it compares with this machine's Linux, whose own times vary as much with its CPU and its load.
# Expects: a verdict is one that a Linux machine could give (B9); the aim for charged time is Linux's own, within a quarter. A Python
# job of some 100 us follows 300 sleeps of 1 ms, and ends in a write. In the median of nine pairs, a guest must read at least three
# quarters of its time on this machine's Linux. It wants idle cores, since others' work empties the guest's caches too.
# CONTROL=1 has the guest really sleep, with warp = "off".
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
job=$(realpath "$LOCKSTEP_TREE/benches/guests/job.py") || exit 2
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
warp=jump; [ "${CONTROL:-0}" = 1 ] && warp=off
cp "$job" job.py || exit 2
cat > e.toml <<END
real_limit = "30s"
warp = "$warp"
[[member]]
name = "m"
command = ["/usr/bin/python3", "/job.py", "1500", "3", "300"]
files = { "/job.py" = "job.py" }
verdict = true
END
core=$(/usr/bin/python3 -c 'import os; print(max(os.sched_getaffinity(0)))')
for _ in {1..9}; do
    taskset -c "$core" /usr/bin/python3 job.py 1500 3 300 > printed || exit 2
    taskset -c "$core" "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; exit 2; }
    echo $(($(tail -1 out/e/m.stdout) * 100 / $(tail -1 printed))) >> shares || exit 2
done
median=$(sort -n shares | sed -n 5p); [ -n "$median" ] || exit 2
echo "a guest reads $median% of Linux's time: $(sort -n shares | xargs)"; ((median >= 75))
