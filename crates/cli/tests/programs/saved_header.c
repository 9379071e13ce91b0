// Fails if the header that `xsave` writes ever changes, as it could when the host switches tasks.
static char area[4096] __attribute__((aligned(64)));

static char header_after_a_while(void) {
    for (volatile int round = 0; round < 100000; round++) {}
    asm volatile("xsave %0" : "+m"(area) : "a"(0xee), "d"(0));
    return area[512];
}

// With no C library, the registers are as the kernel gave them.
void _start(void) {
    char first = header_after_a_while(), differs = 0;
    for (int nth = 0; nth < 2000; nth++) differs |= header_after_a_while() != first;
    asm volatile("syscall" ::"a"(60), "D"((int)differs));
}
