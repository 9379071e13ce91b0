// Reads or generates its own code. Its arguments say how.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

extern const volatile unsigned char __executable_start[], etext[];
static volatile int ticks;

static void *tick(void *unused) {
    while (!usleep(10000)) ticks++;
    return NULL;
}

static unsigned long __attribute__((noinline)) mix(unsigned long sum, unsigned char byte) { return sum * 31 + byte; }

// Its sum takes in every byte of the loop, in each round that a replay runs.
static void take_checksums(void) {
    unsigned long sum = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 4)
        for (const volatile unsigned char *at = __executable_start; at < etext; at++) sum = mix(sum, *at);
    printf("%lx\n", sum);
}

// Memory in which stores are hard to undo: they are too many, or among too many mappings or in too long a one.
static volatile char *awkward_heap(const char *way, long *mask) {
    long bytes = !strcmp(way, "far") ? 512 << 20 : !strcmp(way, "long") ? 65L << 30 : 1 << 20;
    *mask = bytes > 1 << 30 ? 0xfffff : bytes - 1;
    volatile char *heap = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (int nth = 0; !strcmp(way, "many") && nth < 11000; nth++) mmap(NULL, 4096, nth % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return heap;
}

static void scatter_checksums(const char *way) {
    long mask;
    volatile char *heap = awkward_heap(way, &mask);
    unsigned long sum = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 4)
        for (long at = 0; at < etext - __executable_start; at++) heap[at << 17 & mask] = sum = sum * 31 + __executable_start[at];
    printf("%lx\n", sum);
}

// A loop with such stores that reads no code, and calls into libc in each round. From a shadow it would take hours.
static void call_other_pages(const char *way) {
    static long (*volatile size)(long) = labs;
    long mask, sum = 0;
    volatile char *heap = awkward_heap(way, &mask);
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    for (long round = 0; ticks < 40; round++) heap[round << 17 & mask] = sum += size(round);
    printf("%lx\n", sum);
}

// Each lies on a page of its own, and the first goes on to the second.
__asm__(".pushsection .text; .p2align 13; far_mix: imul $31, %rdi, %rax; jmp 1f; .p2align 13; 1: add %rsi, %rax; ret; .p2align 13; .popsection");
extern unsigned long far_mix(unsigned long sum, long byte);

// One that reads its code too.
static void take_checksums_through_other_pages(const char *way) {
    static long (*volatile size)(long) = labs;
    long mask;
    volatile char *heap = awkward_heap(way, &mask);
    const volatile unsigned char *code = (void *)take_checksums_through_other_pages;
    unsigned long sum = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    for (long round = 0; ticks < 8 || round < 4000000; round++) heap[round << 17 & mask] = sum = far_mix(sum, size(code[round % 512]));
    printf("%lx\n", sum);
}

// It calls so many pages of generated code in turn. No shadow covers more than 16.
static __attribute__((noipa)) void take_checksums_through_generated(int pages) {
    long mask;
    awkward_heap("many", &mask);
    char *callees = mmap(NULL, pages * 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int page = 0; page < pages; page++) memcpy(callees + page * 8192, "\x48\x89\xf8\xc3", 4);
    const volatile unsigned char *code = (void *)take_checksums_through_generated;
    unsigned long sum = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    for (long round = 0; round < 260000; round++) {
        sum = ((unsigned long (*)(unsigned long))(callees + round % pages * 8192))(sum);
        for (int offset = round % 4; offset < 1024; offset += 4) sum = sum * 31 + code[offset];
    }
    printf("%lx\n", sum);
}

static unsigned long (*volatile step)(unsigned long, unsigned char) = mix;
__asm__(".pushsection .text; rotate: rol $7, %rax; ret; .popsection");
extern void rotate(void);
static void (*twist)(void) = rotate;

// The same, by each kind of indirect call and jump.
static void take_checksums_through_pointers(void) {
    static void *volatile const ways[] = {&&by_register, &&by_memory, &&by_stack};
    unsigned long sum = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 4)
        for (const volatile unsigned char *at = __executable_start; at < etext; at++) {
            goto *ways[*at % 3];
        by_register: sum = step(sum, *at); continue;
        by_memory: __asm__ volatile("sub $128, %%rsp; call *%1; add $128, %%rsp" : "+a"(sum) : "m"(twist) : "cc"); continue;
        by_stack: __asm__ volatile("sub $128, %%rsp; mov %1, %%r11; push %%r11; notrack call *(%%rsp); call *%%r11; add $136, %%rsp"
                                   : "+a"(sum) : "m"(twist) : "r11", "cc");
        }
    printf("%lx\n", sum);
}

// It stays in one instruction that reads the code just after itself, through either pointer.
static int __attribute__((noipa)) compare(int is_first) {
    static unsigned char copy[4096];
    extern unsigned char compared[];
    unsigned char *code = compared - sizeof copy / 2;
    memcpy(copy, code, sizeof copy);
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 8) {
        unsigned char *one = is_first ? code : copy, *other = is_first ? copy : code;
        long left = sizeof copy;
        __asm__ volatile("repe cmpsb; compared:" : "+S"(one), "+D"(other), "+c"(left) : : "memory", "cc");
        if (left) return 1;
    }
    return 0;
}

// The same for generated code, which is in writable memory, is made read-only, or is mapped twice. Unless it is
// read-only, it rewrites the factor in its own loop before each pass.
static void take_checksums_of_generated(const char *way) {
    extern const char summing[], rewriting[], summing_end[];
    __asm__(".pushsection .rodata; rewriting: addl $2, factor - summing(%rdx); summing: mov %rdi, %rax; mov $100, %r8d;"
            "1: xor %ecx, %ecx; 2: movzbl (%rsi, %rcx), %r9d; imul $0x10001, %rax, %rax; factor = . - 4; add %r9, %rax;"
            "inc %ecx; cmp $4096, %ecx; jne 2b; dec %r8d; jnz 1b; ret; summing_end: .popsection");
    int is_shared = !strcmp(way, "twice"), file = memfd_create("", 0), all = PROT_READ | PROT_WRITE | PROT_EXEC;
    if (ftruncate(file, 4096)) return;
    char *written = mmap(NULL, 4096, is_shared ? all & ~PROT_EXEC : all,
                         is_shared ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, is_shared ? file : -1, 0);
    char *run = is_shared ? mmap(NULL, 4096, all & ~PROT_WRITE, MAP_SHARED, file, 0) : written;
    memcpy(written, rewriting, summing_end - rewriting);
    int is_fixed = !strcmp(way, "in turn"), head = summing - rewriting;
    if (is_fixed) mprotect(written, 4096, all & ~PROT_WRITE);
    unsigned long sum = 0, (*pass)(unsigned long, char *, char *) = (void *)(run + is_fixed * head);
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 4) sum = pass(sum, run, written + head);
    printf("%lx\n", sum);
}

// A generated loop that reads itself, and crosses the end of a page in an instruction or between two. Before each pass it
// rewrites a constant on each side.
static void take_checksums_across_pages(int is_within) {
    extern const char crossing[], crossing_edge[], crossing_end[];
    __asm__(".pushsection .rodata; crossing: mov %rdi, %rax; addl $2, 3f - 4(%rip); addl $2, 4f - 4(%rip); xor %ecx, %ecx;"
            "1: movzbl %cl, %edx; movzbl -128(%rsi, %rdx), %edx; imul $0x10001, %rax, %rax; 3: crossing_edge: add %rdx, %rax;"
            "imul $0x10001, %rax, %rax; 4: inc %ecx; cmp $1000000, %ecx; jne 1b; ret; crossing_end: .popsection");
    char *edge = mmap(NULL, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 4096;
    unsigned long sum = 0, (*pass)(unsigned long, char *) = memcpy(edge - (crossing_edge - crossing) - is_within, crossing, crossing_end - crossing);
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 8) sum = pass(sum, edge);
    printf("%lx\n", sum);
}

// A generated loop that reads itself, and has a store that changes its own operand.
static void take_checksums_of_a_store(void) {
    extern const char storing[], storing_end[];
    __asm__(".pushsection .rodata; storing: mov %rdi, %rax; addl $0x1234, 3f - 4(%rip); 3: xor %ecx, %ecx;"
            "1: movzbl %cl, %edx; movzbl (%rsi, %rdx), %edx; imul $0x10001, %rax, %rax; add %rdx, %rax;"
            "inc %ecx; cmp $1000000, %ecx; jne 1b; ret; storing_end: .popsection");
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    unsigned long sum = 0, (*pass)(unsigned long, char *) = memcpy(page, storing, storing_end - storing);
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    while (ticks < 4) sum = pass(sum, page);
    printf("%lx\n", sum);
}

static void generate(const char *way, const char *name) {
    int is_shared = !strcmp(way, "twice"), file = memfd_create("", 0), all = PROT_READ | PROT_WRITE | PROT_EXEC;
    if (ftruncate(file, 4096)) return;
    char *written = mmap(NULL, 4096, is_shared || !strcmp(way, "in turn") ? all & ~PROT_EXEC : all,
                         is_shared ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, is_shared ? file : -1, 0);
    void (*run)(void *) = is_shared ? mmap(NULL, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0) : written;
    // The first has a telltale's bytes only in an operand and in a table.
    const char *codes[] = {"\xb8\x0f\xc7\xf0\x01\xc3\xd9\x37",
                           !strcmp(name, "lsl")      ? "\x0f\x03\xc0\xc3"
                           : !strcmp(name, "rdrand") ? "\x48\x0f\xc7\xf0\xc3"
                                                     : "\xd9\x37\xc3"};
    char saved[28];
    for (int nth = 0; nth < (strcmp(name, "none") ? 2 : 1); nth++) {
        if (!strcmp(way, "in turn")) mprotect(written, 4096, all & ~PROT_EXEC);
        strcpy(written, codes[nth]);
        if (!strcmp(way, "in turn")) mprotect(written, 4096, all & ~PROT_WRITE);
        run(saved);
        if (strcmp(way, "with no call")) getppid();
    }
}

// Runs a page's first function until the page stays open, then a second that it adds, and ends in one of several ways.
static void add_to_busy_page(const char *end, const char *name) {
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    strcpy(page, "\xb8\x0f\xc7\xf0\x01\xc3");
    for (int round = 0; round < 1100; round++) ((void (*)(void))page)(), getppid();
    ((void (*)(void))strcpy(page + 65, strcmp(name, "none") ? "\x48\x0f\xc7\xf0\xc3" : "\xc3"))();
    if (!strcmp(end, "munmap")) munmap(page, 4096);
    if (!strcmp(end, "mprotect")) mprotect(page, 4096, PROT_NONE);
    if (!strcmp(end, "erase")) memset(page, 0xc3, 4096);
    if (!strcmp(end, "exec")) execl("/bin/true", "true", NULL);
    if (!strcmp(end, "never")) puts("ran"), fflush(stdout), pause();
}

int main(int count, char **arguments) {
    if (count == 1) take_checksums();
    else if (!strcmp(arguments[1], "pointers")) take_checksums_through_pointers();
    else if (!strcmp(arguments[1], "scatter")) scatter_checksums(arguments[2]);
    else if (!strcmp(arguments[1], "store")) take_checksums_of_a_store();
    else if (!strcmp(arguments[1], "calls")) call_other_pages(arguments[2]);
    else if (!strcmp(arguments[1], "reads and calls")) take_checksums_through_other_pages(arguments[2]);
    else if (!strcmp(arguments[1], "reads and calls generated")) take_checksums_through_generated(atoi(arguments[2]));
    else if (!strcmp(arguments[1], "busy")) add_to_busy_page(arguments[2], arguments[3]);
    else if (!strcmp(arguments[1], "compare")) return compare(*arguments[2] == '1');
    else if (!strcmp(arguments[1], "generated")) take_checksums_of_generated(arguments[2]);
    else if (!strcmp(arguments[1], "across")) take_checksums_across_pages(!strcmp(arguments[2], "within"));
    else if (!strcmp(arguments[1], "writable")) {
        if (mprotect((void *)__executable_start, etext - __executable_start, PROT_READ | PROT_WRITE | PROT_EXEC)) return 1;
        take_checksums();
    } else generate(arguments[1], arguments[2]);
}
