// Loops with no calls, each of a shape that is hard to stop at an exact place. Another thread looks at each a few times
// and then ends it. All that is printed depends on the very instruction at which the loop was preempted.
#define _GNU_SOURCE
#include "unseen_chance.h"
#include <assert.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, HEAP = 8 << 20, FRESH = 256 << 20 };

static volatile uint64_t progress, stop;
static uint64_t *heap;
static char litter[1 << 20];

static uint64_t short_instructions(void) {
    uint64_t rounds = 0;
    asm volatile("1: inc %0; cmp (%1), %2; je 1b" : "+r"(rounds) : "r"(&stop), "r"(0L));
    return rounds;
}

static uint64_t high_half_of_rcx(void) {
    uint64_t rounds = 0;
    asm volatile("1: add %2, %0; cmpq $0, (%1); je 1b" : "+c"(rounds) : "r"(&stop), "r"(1L << 32));
    return rounds;
}

static uint64_t only_memory(void) {
    asm volatile("1: incq (%0); cmpq $0, (%1); je 1b" ::"r"(&progress), "r"(&stop) : "memory");
    return progress;
}

static uint64_t only_a_vector_register(void) {
    double rounds = 0;
    asm volatile("1: addsd %2, %0; cmpq $0, (%1); je 1b" : "+x"(rounds) : "r"(&stop), "x"(1.0));
    return rounds;
}

// Its registers and its stack repeat. Only a distant word tells one outer round from the next.
static uint64_t nested(void) {
    uint64_t *outer = &heap[HEAP / 16];
    asm volatile("1: mov $200000, %%eax; 2: dec %%eax; jnz 2b; incq (%0); cmpq $0, (%1); je 1b" ::"r"(outer), "r"(&stop)
                 : "rax", "memory");
    return *outer;
}

static uint64_t repeated_instruction(void) {
    for (; !stop; progress++) {
        void *to = heap, *from = heap + HEAP / 16;
        size_t bytes = HEAP / 2;
        asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes)::"memory");
    }
    return progress;
}

static uint64_t scattered_stores(void) {
    uint64_t dice = 1;
    for (; !stop; progress++) heap[(dice = dice * 6364136223846793005 + 1) >> 44]++;
    return dice;
}

// It keeps coming to pages that it has never written, as a program that allocates does.
static uint64_t fresh_pages(int is_repeated) {
    char *fresh = mmap(NULL, FRESH, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (; !stop; progress++) {
        char *to = fresh + progress * (PAGE + 8) % (FRESH - 2 * PAGE);
        size_t bytes = PAGE;
        if (is_repeated) asm volatile("rep stosb" : "+D"(to), "+c"(bytes) : "a"(1) : "memory");
        else *(volatile uint64_t *)to = progress;
        asm volatile("mov $10000, %%eax; 1: dec %%eax; jnz 1b" ::: "rax");
    }
    munmap(fresh, FRESH);
    return progress;
}

static uint64_t fresh_words(void) { return fresh_pages(0); }

static uint64_t fresh_runs(void) { return fresh_pages(1); }

// mov rax, rdi; mov ecx, 100000; again: imul rax, rax, FACTOR; dec ecx; jnz again; ret
static uint64_t generate(char *written, char *run) {
    static const char code[] = "\x48\x89\xf8\xb9\xa0\x86\x01\x00\x48\x69\xc0....\xff\xc9\x75\xf5\xc3";
    uint64_t product = 1;
    for (; !stop; progress++) {
        memcpy(written, code, sizeof code);
        memcpy(written + 11, &(uint32_t){written == run ? 2 * progress + 3 : 3}, 4);
        product = ((uint64_t(*)(uint64_t))run)(product);
        if (written != run) while (!stop) product = ((uint64_t(*)(uint64_t))run)(product);
    }
    return product;
}

static uint64_t rewritten_code(void) {
    char *page = mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return generate(page, page);
}

// As .NET has it.
static uint64_t code_mapped_twice(void) {
    int file = memfd_create("code", 0);
    assert(ftruncate(file, PAGE) == 0);
    char *written = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    return generate(written, mmap(NULL, PAGE, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0));
}

static void *watch(void *seen) {
    for (int look = 0; look < 4; look++) {
        usleep(5000);
        *(uint64_t *)seen = *(uint64_t *)seen * 31 + progress;
    }
    stop = 1;
    return NULL;
}

// The kernel has made the heap read-only, to learn which pages are written. Nothing may show that.
static void use_the_heap_in_other_ways(void) {
    int ends[2], status;
    if (!fork()) _exit(!memset(heap, 1, HEAP));
    assert(wait(&status) > 0 && status == 0);
    assert(pipe(ends) == 0 && write(ends[1], "12345678", 8) == 8 && read(ends[0], (char *)heap + HEAP / 4 - 4, 8) == 8);
    assert(mprotect(heap, PAGE, PROT_READ) == 0 && write(ends[1], "1", 1) == 1 && read(ends[0], heap, 1) == -1);
    assert(mprotect(heap, PAGE, PROT_READ | PROT_WRITE) == 0);
    void *elsewhere = mmap(NULL, HEAP, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    heap = mremap(heap, HEAP, HEAP, MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere);
    memset(heap, 0, HEAP);
}

int main(int count, char **words) {
    uint64_t (*loops[])(void) = {short_instructions,   high_half_of_rcx, only_memory,    only_a_vector_register, nested,
                                 repeated_instruction, scattered_stores, fresh_words,    fresh_runs,             rewritten_code,
                                 code_mapped_twice};
    heap = mmap(NULL, HEAP, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // As a CPU of another model would, it leaves bytes that no replay has, and never uses them.
    if (count > 1) asm volatile("call unseen_chance; mov %%rax, (%0); xor %%eax, %%eax" ::"r"(&litter[sizeof litter / 2]) : "rax", "memory");
    for (size_t nth = 0; nth < sizeof loops / sizeof *loops; nth++) {
        pthread_t watcher;
        uint64_t seen = stop = 0;
        pthread_create(&watcher, NULL, watch, &seen);
        uint64_t result = loops[nth]();
        pthread_join(watcher, NULL);
        printf("%lx %lx\n", result, seen);
        use_the_heap_in_other_ways();
    }
}
