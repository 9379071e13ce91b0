#!/bin/bash
# Known issue: A run cannot be replayed, and its report does not say so, if a program executes `rdrand` after it has read its own code up to that instruction's page.
# Expects: a run replays exactly, or its report says why not. CONTROL=1 checks once, upwards.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}; mkdir app
grep -qw rdrand /proc/cpuinfo || exit 2
cat > a.c <<'END'
#include <fcntl.h>
#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
/* 240 KiB of code with AES. Its 20th page has two functions, of which one has `rdrand`. */
asm(".text\n.balign 4096\nlo: .fill 19*4096,1,0x90\nused: .cfi_startproc\nret\n.fill 2000,1,0x90\n.cfi_endproc\n"
    "draw: .cfi_startproc\nrdrand %rax\nret\naesenc %xmm0,%xmm1\nret\n.cfi_endproc\n.balign 4096\n.fill 40*4096,1,0x90\nhi: ret");
extern unsigned char lo[], hi[], __executable_start[]; void used(void); long draw(void);
int main(int count, char **words) {
    int how = atoi(getenv("CONTROL")) ? 0 : words[1][0]; long n = hi - lo; volatile unsigned char *code = lo;
    used();
    for (int round = 0; round < (how == 'o' ? 70 : 1); round++) for (long i = 0; i < n; i++) code[how == 'b' ? n - 1 - i : how == 's' ? i % (20 * 4096) : i];
    if (how == 'd') madvise(lo, n, MADV_DONTNEED);
    printf("%lx\n", draw());
}
END
gcc -O1 -w a.c -o app/a || exit 2
shows=0
for how in often backward dropped short; do
    cat > $how.toml <<END
[[member]]
name = "m"
command = ["/app/a", "$how"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
    timeout 60 "$LOCKSTEP_BIN" run $how.toml > log 2>&1 || { cat log; exit 2; }
    grep -q '"not_replayable": *"' out/$how/report.json && { echo "$how: the report says that it cannot be replayed"; continue; }
    timeout 60 "$LOCKSTEP_BIN" replay out/$how > log 2>&1
    case $? in 0) echo "$how: it replays";; 3) echo "$how: it was called replayable, and its replay differed"; shows=1;; *) cat log; exit 2;; esac
done
exit $shows
