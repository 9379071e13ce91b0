#!/bin/bash
# Known issue: A failure that a search found by steering `get_random()` comes back only in a replay. Its `branch.toml` draws other numbers unless computing is free, and `retry` cannot tell whether it is mended.
# CONTROL=1 makes computing free.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > gates.c <<'END'
unsigned long fuzz_get_random(void), init_coverage_module(long, char *), notify_coverage(long);
int main(void) {
    long first = init_coverage_module(13, "gates");
    for (volatile int work = 0; work < 3000000; work++) {}
    for (int gate = 1; gate <= 12; gate++) {
        if (fuzz_get_random() % 4) return 0;
        notify_coverage(first + gate);
    }
    return 1;
}
END
printf 'void %s(void) {}\n' fuzz_get_random init_coverage_module notify_coverage | cc -shared -o libvoidstar.so -xc - || exit 2
cc -o gates gates.c -L. -lvoidstar || exit 2
computing=charged; [ "${CONTROL:-0}" = 1 ] && computing=free
cat > e.toml <<END
computing = "$computing"
sweep = [{ actions = [] }]
member = [{ name = "m", verdict = true, command = ["/gates"], files = { "/gates" = "gates" } }]
END
timeout 200 "$LOCKSTEP_BIN" search e.toml --first --for 3m
[ $? = 1 ] || exit 2
# A quiet host may charge a new run just as much as the old one.
for cost in $computing free; do
    timeout 60 "$LOCKSTEP_BIN" run out/e.failure-1/branch.toml --computing "$cost" --out again | grep 'm exited with 1' || exit 1
done
