// A loop that reads its own code, so that a replay runs it from a copy. The nearest room for that is reserved, as in a JVM.
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/time.h>

extern const volatile unsigned char __executable_start[], etext[];
static volatile int ticks;

static void tick(int unused) { ticks++; }

int main(void) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
    if (mmap((void *)((long)__executable_start + (4 << 20)), 128 << 20, PROT_NONE, flags, -1, 0) == MAP_FAILED) return 1;
    signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
    unsigned long sum = 0;
    while (ticks < 4)
        for (const volatile unsigned char *at = __executable_start; at < etext; at++) sum = sum * 31 + *at;
    printf("%lx\n", sum);
}
