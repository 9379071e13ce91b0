// The time-stamp counter keeps to the guest's clock in a process that makes so many calls that its code is searched.
#include "cycles.h"

// Two pages, each with a function that is run before any `rdtsc` is. One also has a table that looks like that instruction.
__asm__(".text\n.balign 4096\n"
        "beside_code: .cfi_startproc; ret; .cfi_endproc\n"
        "counter: .cfi_startproc; rdtsc; shl $32, %rdx; or %rdx, %rax; ret; .cfi_endproc\n"
        ".balign 4096\n"
        "beside_data: .cfi_startproc; ret; .cfi_endproc\n"
        "table: .byte 0x90, 0x0f, 0x31, 0xc3\n"
        ".balign 4096\n");
void beside_code(void), beside_data(void);
unsigned long long counter(void);
extern const volatile unsigned char table[4];

static void make_calls(void) {
    for (int i = 0; i < 100000; i++) now_ns(CLOCK_MONOTONIC);
}

static void code_that_had_never_run_counts_a_sleep(void) {
    make_calls();
    beside_code();
    check_one_rate(counter, 200);
}

static void a_table_among_code_is_left_alone(void) {
    make_calls();
    beside_data();
    make_calls();
    CHECK(table[1] == 0x0f && table[2] == 0x31);
}

int main(void) {
    RUN(code_that_had_never_run_counts_a_sleep);
    RUN(a_table_among_code_is_left_alone);
}
