#!/bin/bash
# Known issue: `rdrand` spoils a replay, and the report does not say so, if it is in a large file with AES instructions whose code the program has read or given another protection.
# Expects: a run replays exactly, or its report says why not. CONTROL=1 leaves out the checksum.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
grep -qw rdrand /proc/cpuinfo || { echo 'harness: this CPU has no rdrand'; exit 2; }
cat > a.c <<'END'
#include <immintrin.h>
#include <stdio.h>
void first(void) { __asm__(".fill 100000, 1, 0x90"); }
__attribute__((noinline)) unsigned long long draw(void) { unsigned long long number; _rdrand64_step(&number); return number; }
void last(void) { __asm__(".fill 100000, 1, 0x90"); }
__m128i encrypt(__m128i block) { return _mm_aesenc_si128(block, block); }
int main(void) {
    unsigned long sum = 0;
    for (volatile char *at = (char *)first; !CONTROL && at < (char *)last; at++) sum = sum * 31 + *at;
    printf("%lx %llx\n", sum, draw());
}
END
gcc -O1 -w -DCONTROL="${CONTROL:-0}" -fno-toplevel-reorder -maes -mrdrnd a.c -o a || { echo 'harness: cannot compile'; exit 2; }
printf '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo 'harness: the episode did not pass'; exit 2; }
grep -q '"not_replayable": *"' out/e/report.json && { echo 'the report says that it cannot be replayed'; exit 0; }
timeout 200 "$LOCKSTEP_BIN" replay out/e > log 2>&1; status=$?
[ $status = 0 ] && { echo 'it replays'; exit 0; }
head -n 4 log; [ $status = 3 ] || { echo "harness: the replay ended with $status"; exit 2; }
echo 'a run that was reported as replayable differed in its replay'; exit 1
