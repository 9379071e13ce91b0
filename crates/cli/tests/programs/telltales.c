// Runs instructions that show the host and do not trap. Its argument says which.
#include <fenv.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

static unsigned char global[108];
static __thread unsigned char own[28];

static void compute(void) {
    static volatile long double number = 1.5;
    number = number * number / 1.5;
}

static void show(const char *name, const void *saved) {
    printf("%s %s\n", name, memcmp((const char *)saved + 12, (char[12]){0}, 12) ? "has addresses" : "is clear");
}

// The table holds the bytes of `fnstenv`, right after a function.
extern const unsigned char table[];
__asm__(".text; .type before_table, @function; before_table: ret; table: .byte 0xd9, 0x37, 0x90, 0x90, 0x90, 0xc3");

static void save_x87(void) {
    fenv_t environment;
    ucontext_t context;
    compute(), fegetenv(&environment), show("fegetenv", &environment);
    compute(), feholdexcept(&environment), fesetenv(&environment), show("feholdexcept", &environment);
    compute(), getcontext(&context), show("getcontext", context.uc_mcontext.fpregs);
    compute();
    __asm__ volatile("fnsave %0; frstor %0" : "+m"(global));
    show("fnsave", global);
    compute();
    __asm__ volatile("fnstenv %0; fldenv %0" : "+m"(own));
    show("fnstenv", own);
    printf("%.1Lf %x\n", floorl(environment.__control_word + 0.5L), *(volatile const unsigned char *)table);
}

static void __attribute__((noinline)) save_without_room(void *to) {
    __asm__ volatile("fnstenv (%0)" : : "r"(to) : "memory");
}

#ifdef PADDING
// As in a library for cryptography, which may hash its own bytes. Nothing runs the padding.
__attribute__((used)) static void encrypt(void) { __asm__ volatile("aesenc %xmm1, %xmm0"); }
__asm__(".text; padded: .fill " PADDING ", 1, 0x90; .type draw, @function; draw: lsl %eax, %eax; ret; .size draw, . - draw");
#ifdef TAIL
__asm__(".fill 100000, 1, 0x90");
#endif
extern const volatile unsigned char padded[], draw[];

static int reads_as_built(void) {
    const volatile unsigned char *at = padded;
    while (*at == 0x90) at++;
    return at == draw && *at == 0x0f;
}
#endif

int main(int count, char **arguments) {
    uint64_t value = 0;
    if (!strcmp(arguments[1], "x87")) {
        setvbuf(stdout, NULL, _IONBF, 0);
        if (fork()) wait(NULL);
        save_x87();
        madvise((void *)((uintptr_t)fegetenv & -4096), 4096, MADV_DONTNEED);
        save_x87();
    } else if (!strcmp(arguments[1], "loop")) {
        // The two preempt each other, often just after the `fnstenv` of `floorl`.
        volatile long double sum = 0;
        int child = fork();
        for (int round = 0; round < 1000000; round++) sum += floorl(round / 3.0L);
        if (child) wait(NULL), printf("%.0Lf\n", sum);
    } else if (!strcmp(arguments[1], "x87 state")) {
        save_without_room(global);
    } else if (!strcmp(arguments[1], "rdrand")) {
        __asm__ volatile("rdrand %0" : "=r"(value));
    } else if (!strcmp(arguments[1], "rdseed")) {
        __asm__ volatile("rdseed %0" : "=r"(value));
    } else if (!strcmp(arguments[1], "rdpid")) {
        __asm__ volatile("rdpid %0" : "=r"(value));
#ifdef PADDING
    } else if (!strcmp(arguments[1], "check")) {
        return !reads_as_built();
    } else if (!strcmp(arguments[1], "checks")) {
        // Once its page has run, a mark lies behind a wire of the page before.
        if (!strcmp(arguments[2], "warm")) ((void (*)(void))(draw + 3))();
        for (int round = 0; round < 3; round++) {
            if (!reads_as_built()) return 1;
            for (int offset = 0; strcmp(arguments[2], "last") && offset < 50000; offset++) value += draw[offset];
        }
        // A check in several streams reads the mark after what lies above it.
        if (*draw != 0x0f) return 1;
        if (count > 3) ((void (*)(void))draw)();
    } else if (!strcmp(arguments[1], "backwards")) {
        ((void (*)(void))(draw + 3))();
        for (int offset = 50000; offset > -50000; offset--) value += draw[offset];
        if (count > 2) ((void (*)(void))draw)();
#endif
    } else if (!strcmp(arguments[1], "lsl")) {
        __asm__ volatile("lsl %k1, %k0" : "+r"(value) : "r"(0x7b));
    }
    return 0;
}
