// A loop whose count hides among words that change within each round, as a deep stack's do. Its registers never change,
// and the page before changes only now and then, as a heap might.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>

static volatile struct {
    _Alignas(4096) long seldom;
    _Alignas(4096) int decoys[14];
    int count;
} state;
static volatile int ticks;

static void tick(int unused) { ticks++; }

int main(void) {
    signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 200000}, {0, 200000}}, NULL);
    __asm__ volatile("1: .irp phase, 1, 2, 3, 4, 5, 6, 7, 8\n"
                     ".set at, 0; .rept 14; movl $1000 + \\phase, at(%3); .set at, at + 4; .endr\n"
                     ".rept 12; imul $1, %%rax; .endr; .endr\n"
                     "addl $8, %0; testl $0xfffff, %0; jnz 2f; incq %1\n"
                     "2: cmpl $5, %2; jl 1b"
                     : "+m"(state.count), "+m"(state.seldom)
                     : "m"(ticks), "r"(state.decoys)
                     : "memory");
    printf("%d\n", state.count);
}
