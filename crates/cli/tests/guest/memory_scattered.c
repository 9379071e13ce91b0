// Calls beside mappings that are used in many pieces. Each is timed at its quickest, against the same call before.
#include "check.h"
#include <sys/mman.h>

enum { PAGE = 4096, PAGES = 16384, STORES = 4000, ROUNDS = 30, MOST_TIMES = 10 };

static int file;
static char *table;

static long long quickest_ns(void (*work)(void)) {
    long long least = INT64_MAX;
    for (int round = 0; round < ROUNDS; round++) {
        long long began = now_ns(CLOCK_MONOTONIC);
        work();
        long long took = now_ns(CLOCK_MONOTONIC) - began;
        if (took < least) least = took;
    }
    return least;
}

static long offset_of(long nth) { return nth * 7919 % PAGES * PAGE; }

static void add_to_all(void) {
    for (long nth = 0; nth < STORES; nth++) table[offset_of(nth)]++;
}

static void store_and_fork(void) {
    table[1]++;
    EQ(wait_status(CHILD()), 0);
}

static void scattered_stores_do_not_slow_a_fork(void) {
    long long before_ns = quickest_ns(store_and_fork);
    add_to_all();
    CHECK(quickest_ns(store_and_fork) < MOST_TIMES * before_ns + MS);
}

static void both_sides_can_still_store(void) {
    EQ(wait_status(CHILD(add_to_all())), 0);
    add_to_all();
    EQ(wait_status(CHILD()), 0);
    EQ(pread(file, table + offset_of(1) + 1, 1, offset_of(2)), 1);
    EQ(table[offset_of(1) + 1], 3);
    for (long nth = 0; nth < STORES; nth++) {
        char byte;
        CHECK(pread(file, &byte, 1, offset_of(nth)) == 1 && byte == 3);
    }
}

static void grow_and_shrink(void) {
    for (int round = 0; round < 10; round++) OK(ftruncate(file, (PAGES + 1) * PAGE)), OK(ftruncate(file, PAGES * PAGE));
}

static void many_mappings_do_not_slow_a_change_of_size(void) {
    long long before_ns = quickest_ns(grow_and_shrink);
    for (int count = 0; count < 20000; count++) OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, file, 0));
    CHECK(quickest_ns(grow_and_shrink) < MOST_TIMES * before_ns + MS);
}

enum { CODE_BYTES = 1024 * PAGE };

static char *code;

static void rewrite_code(void) {
    OK(mprotect(code, CODE_BYTES, PROT_READ | PROT_WRITE));
    code[0] = '\xc3';
    OK(mprotect(code, CODE_BYTES, PROT_READ | PROT_EXEC));
}

static void run_code(void) {
    for (int at = 0; at < CODE_BYTES; at += 2 * PAGE) ((void (*)(void))(code + at))();
}

static void rewrite_and_run_code(void) { rewrite_code(), run_code(); }

static void code_is_as_quick_after_a_change_of_protection(void) {
    code = memset(OK(mmap(NULL, CODE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), 0xc3, CODE_BYTES);
    long long apart_ns = quickest_ns(rewrite_code);
    apart_ns += quickest_ns(run_code);
    CHECK(quickest_ns(rewrite_and_run_code) < 5 * apart_ns / 2 + MS / 10);
}

int main(void) {
    file = OK(open("table", O_RDWR | O_CREAT, 0600));
    OK(unlink("table")), OK(ftruncate(file, PAGES * PAGE));
    table = OK(mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    RUN(scattered_stores_do_not_slow_a_fork);
    RUN(both_sides_can_still_store);
    RUN(code_is_as_quick_after_a_change_of_protection);
    RUN(many_mappings_do_not_slow_a_change_of_size);
}
