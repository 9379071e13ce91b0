// Threads that are preempted and take signals while they read the time-stamp counter all the time.
#include "../guest/check.h"
#include <pthread.h>
#include <sys/time.h>
#include <x86intrin.h>

static void note(int signal) { __rdtsc(); }

static void *count(void *unused) {
    unsigned long long last = 0, digest = 0;
    for (unsigned round = 0, cpu; round < 100000; round++) {
        unsigned long long cycles = round % 2 ? __rdtsc() : __rdtscp(&cpu);
        CHECK(cycles > last);
        for (int i = 0; i < (round % 20000 ? 30 : 10000000); i++) digest = digest * 31 + cycles;
        last = cycles;
    }
    printf("%llx\n", digest);
    return NULL;
}

// It makes the file long enough to keep its patches.
__asm__(".text; .fill 70000, 1, 0x90");

// As Go and most compilers write it.
long cycles(void);
__asm__(".text; .balign 64; cycles: .cfi_startproc; rdtscp; shl $32, %rdx; add %rdx, %rax; ret; .cfi_endproc");

int main(void) {
    pthread_t other;
    for (int i = 0; i < 100; i++) cycles();
    EQ(*(volatile unsigned char *)cycles, 0xe9);
    signal(SIGALRM, note);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 3000}, {0, 3000}}, NULL));
    pthread_create(&other, NULL, count, NULL);
    count(NULL);
    return pthread_join(other, NULL);
}
