// A large program, whose places are counts of its calls. What it prints depends on the very round in which each loop was stopped.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile uint64_t heap[4 << 20];
volatile uint64_t rounds, counted_rounds, stop, is_between_calls;

// Its registers and its stack repeat. `rax`, `rcx` and the carry flag live through its call.
#define LOOP(name, delay)                                                                                                    \
    void name(void);                                                                                                         \
    extern const char name##_call[];                                                                                         \
    asm(".text; .balign 4096; .skip 4096; " #name ": mov $7, %eax; mov $9, %ecx; stc; " #name "_call: call leaf;"            \
        "adc %rcx, %rax; lea (%rax, %rcx, 2), %rax; cmp $35, %rax; je 1f; ud2; 1:" delay                                     \
        "incq rounds(%rip); cmpq $0, stop(%rip); je " #name "; ret")

extern const char padding[], leaf[];
asm(".text; padding: .skip 3 << 20; leaf: ret");
LOOP(sparse, "movq $1, is_between_calls(%rip); mov $5000, %eax; 2: dec %eax; jnz 2b; movq $0, is_between_calls(%rip);");
LOOP(dense, "cmpl $leaf - dense_call - 5, dense_call + 1(%rip); je 2f; incq counted_rounds(%rip); 2:");

// It reads no other page, so it is not noticed.
static int is_counted(const char *call) { return call + 5 + *(volatile int32_t *)(call + 1) != leaf; }

static void look(void) {
    usleep(1000);
    printf("%lu\n", rounds);
}

// Places stay dear for as long as the heap keeps changing.
static void write_and_look(void) {
    for (size_t at = 0; at < sizeof heap / sizeof *heap; at += 512) heap[at]++;
    look();
}

static void *watch_sparse(void *unused) {
    while (!is_counted(sparse_call)) write_and_look();
    for (int seen = 0; seen < 20; seen += is_between_calls) look();
    stop = 1;
    return unused;
}

static void *watch_dense(void *unused) {
    while (!counted_rounds) write_and_look();
    while (is_counted(dense_call)) look();
    stop = 1;
    return unused;
}

static void run(void (*loop)(void), void *(*watch)(void *)) {
    pthread_t watcher;
    stop = 0;
    pthread_create(&watcher, NULL, watch, NULL);
    loop();
    pthread_join(watcher, NULL);
    fflush(stdout);
}

int main(void) {
    int status;
    run(dense, watch_dense);
    run(sparse, watch_sparse);
    if (!fork()) return run(sparse, watch_sparse), 0;
    assert(wait(&status) > 0 && status == 0 && is_counted(sparse_call));
    // As a checksum of its code would.
    for (const volatile char *at = padding; at < sparse_call; at += 64) (void)*at;
    assert(!is_counted(sparse_call));
}
