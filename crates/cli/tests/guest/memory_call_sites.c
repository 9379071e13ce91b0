// A guest rewrites busy call sites. Nothing that a program can see may change when it does.
#include "check.h"
#include <dlfcn.h>
#include <sys/mman.h>
#include <ucontext.h>

enum { ENOUGH_TO_PATCH = 100 };

// `compared` ends in `syscall; cmp`, and `skip_call` jumps to that `cmp`.
// `loaded` ends in `mov eax; syscall`, and `own_number` jumps to that `syscall`.
long compared(long, long, long, long number), skip_call(long result), loaded(void), own_number(long number);
long stored_not_loaded(void);
extern char after_call[];
// In a small program, a site is patched only if a page below it does not run.
__asm__(".intel_syntax noprefix; .p2align 12; .skip 4096, 0xcc\n"
        "compared: mov rax, rcx; syscall\n"
        "after_call: cmp rax, -4096; jbe 1f; mov eax, 1000; 1: ret\n"
        "skip_call: mov rax, rdi; jmp after_call\n"
        "loaded: mov eax, 39; 2: syscall; ret\n"
        "own_number: mov rax, rdi; jmp 2b\n"
        "stored_not_loaded: mov rdx, rsp; mov eax, 39; mov dword ptr [rdx - 0x48], 39; syscall\n"
        "    mov eax, [rdx - 0x48]; mov dword ptr [rdx - 0x48], 0; ret\n"
        ".att_syntax\n");

static void every_way_in_still_works(void) {
    for (int round = 0; round < ENOUGH_TO_PATCH; round++) {
        EQ(compared(0, 0, 0, SYS_getpid), getpid());
        EQ(compared(-1, 0, 0, SYS_close), 1000);
        EQ(skip_call(5), 5);
        EQ(skip_call(-1), 1000);
        EQ(loaded(), getpid());
        EQ(own_number(SYS_getppid), getppid());
        EQ(stored_not_loaded(), 39);
    }
}

static void registers_survive(void) {
    for (long round = 0; round < ENOUGH_TO_PATCH; round++) {
        long number = SYS_sched_yield, vector = round, carry = 0;
        register long r9 __asm__("r9") = ~round;
        __asm__ volatile("movq %1, %%xmm5; stc; mov $24, %%eax; syscall; adc $0, %2; movq %%xmm5, %1"
                         : "+a"(number), "+b"(vector), "+d"(carry), "+r"(r9) : : "rcx", "r11", "xmm5", "cc");
        CHECK(number == 0 && vector == round && carry == 1 && r9 == ~round);
    }
}

static int ends[2];
static char *interrupted_at;

static void feed_the_pipe(int signal, siginfo_t *info, void *context) {
    interrupted_at = (char *)((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    EQ(write(ends[1], "x", 1), 1);
}

static void a_call_restarts_at_its_own_address(void) {
    OK(pipe(ends));
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = feed_the_pipe, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL));
    char byte;
    alarm(1);
    EQ(compared(ends[0], (long)&byte, 1, SYS_read), 1);
    EQ(interrupted_at, after_call - 2);
}

static void a_gap_that_a_program_makes_stays_its_own(void) {
    static const char code[] = "\x90\x90\x90\x90\xb8\x27\0\0\0\x0f\x05\xc3";
    int file = OK(memfd_create("code", 0));
    EQ(pwrite(file, code, sizeof code, 4096), sizeof code);
    char *room = OK(mmap(NULL, 4L << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), *gap = room + 4096;
    long (*own_id)(void) = 4096 + OK(mmap(gap + 4096, 8192, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_FIXED, file, 0));
    OK(munmap(gap, 4096));
    for (int round = 0; round < ENOUGH_TO_PATCH; round++) EQ(own_id(), getpid());
    OK(mmap(gap, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    EQ(own_id(), getpid());
}

enum { TRAP = 0x100, DIRECTION = 0x400, NESTED_TASK = 0x4000, ALIGNMENT_CHECK = 0x40000 };

// Calls `function(a, b, 0, d)` with more flags set, and stores the flags that it returned with.
long with_flags(long a, const void *b, long flags, long d, void *function, long *flags_after);
__asm__(".intel_syntax noprefix\n"
        "with_flags: push r9; pushf; pushf; pushf; or [rsp], rdx; xor edx, edx; popf; call r8\n"
        "    pushf; pop rcx; popf; pop r9; pop r9; mov [r9], rcx; ret\n"
        "count_down: dec rdi; jnz count_down; ret\n"
        "bare_handler: ret\n"
        ".att_syntax\n");
void count_down(long), bare_handler(int);

static void flags_outlast_a_call_and_do_it_no_harm(void) {
    const long flags[] = {ALIGNMENT_CHECK, NESTED_TASK, DIRECTION, TRAP};
    void *read_clock = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    signal(SIGTRAP, bare_handler);
    for (int round = 0; round < ENOUGH_TO_PATCH; round++) {
        long flag = flags[round % 4], kept = flag & ~NESTED_TASK, after;
        EQ(with_flags((long)&"/./no/such/file"[round % 3], NULL, flag, SYS_access, compared, &after), 1000);
        EQ(after & kept, kept);
        EQ(with_flags(0, NULL, flag, 0, loaded, &after), getpid());
        EQ(after & kept, kept);
        struct timespec now = {};
        // A single step through Linux's own vDSO may outlast a tick, and then it starts again for ever.
        if (flag == TRAP) continue;
        EQ(with_flags(CLOCK_REALTIME, &now, flag, 0, read_clock, &after), 0);
        CHECK(now.tv_sec > 0 && (after & kept) == kept);
    }
}

static void flags_outlast_a_preemption(void) {
    long after;
    with_flags(100000000, NULL, ALIGNMENT_CHECK | DIRECTION, 0, count_down, &after);
    EQ(after & (ALIGNMENT_CHECK | DIRECTION), ALIGNMENT_CHECK | DIRECTION);
}

extern const volatile unsigned char __executable_start[], etext[];

static unsigned long checksum(const volatile unsigned char *from, const volatile unsigned char *to) {
    unsigned long sum = 0;
    while (from < to) sum = sum * 31 + *from++;
    return sum;
}

static void a_checksum_of_the_code_stays_the_same(void) {
    unsigned long before = checksum(__executable_start, etext);
    for (int round = 0; round < 2; round++) {
        every_way_in_still_works();
        // The kernel's own loads find all of it readable.
        EQ(write(OK(memfd_create("", 0)), (void *)__executable_start, etext - __executable_start), etext - __executable_start);
        EQ(wait_status(CHILD(EQ(checksum(__executable_start, etext), before))), 0);
        EQ(checksum(__executable_start, etext), before);
    }
}

static void so_does_that_of_code_which_runs_in_every_page(void) {
    static const char code[] = "\x90\x90\x90\x90\xb8\x27\0\0\0\x0f\x05\xc3";
    int file = OK(memfd_create("code", 0));
    EQ(pwrite(file, "\xc3", 1, 0), 1), EQ(pwrite(file, code, sizeof code, 4096), sizeof code);
    unsigned char *pages = OK(mmap(NULL, 8192, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0));
    unsigned long before = checksum(pages, pages + 8192);
    for (int round = 0; round < ENOUGH_TO_PATCH; round++) EQ(((long (*)(void))pages + 4096)(), getpid());
    ((void (*)(void))pages)();
    EQ(checksum(pages, pages + 8192), before);
}

int main(void) {
    RUN_APART(a_checksum_of_the_code_stays_the_same);
    RUN(so_does_that_of_code_which_runs_in_every_page);
    RUN(every_way_in_still_works);
    RUN(registers_survive);
    RUN(flags_outlast_a_call_and_do_it_no_harm);
    RUN(flags_outlast_a_preemption);
    RUN(a_gap_that_a_program_makes_stays_its_own);
    RUN(a_call_restarts_at_its_own_address);
}
