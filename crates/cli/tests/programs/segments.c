// Threads and processes with segment registers of their own, which they check as they take turns for two seconds.
#include "../guest/check.h"
#include <asm/prctl.h>

static void check(long base, int selector) {
    long read, asked;
    int es;
    __asm__ volatile("rdgsbase %0; mov %%es, %1" : "=r"(read), "=r"(es));
    EQ(read, base);
    EQ(es, selector);
    OK(syscall(SYS_arch_prctl, ARCH_GET_GS, &asked));
    EQ(asked, base);
}

static void *keep(void *base) {
    int selector = 0;
    check(0x1000, 0);
    if ((long)base == 0x2000) __asm__ volatile("mov %%ss, %0; mov %0, %%es" : "=r"(selector));
    __asm__ volatile("wrgsbase %0" : : "r"(base));
    for (int nth = 0; nth < 20; nth++) sleep_ms(100), check((long)base, selector);
    return NULL;
}

int main(void) {
    OK(syscall(SYS_arch_prctl, ARCH_SET_GS, 0x1000));
    FAILS(syscall(SYS_arch_prctl, ARCH_SET_GS, 1L << 62), EPERM);
    pid_t child = CHILD(keep((void *)0x4000));
    pthread_t threads[2];
    for (long nth = 0; nth < 2; nth++) EQ(pthread_create(&threads[nth], NULL, keep, (void *)(nth * 0x2000)), 0);
    keep((void *)0x3000);
    for (int nth = 0; nth < 2; nth++) EQ(pthread_join(threads[nth], NULL), 0);
    EQ(wait_status(child), 0);
}
