// A guest stops trapping `rdtsc` in a busy program once it has put each one out of reach.
// However the program comes by one afterwards, it must still count cluster time.
#include "../guest/check.h"
#include <dlfcn.h>
#include <sys/mman.h>

typedef long (*Function)(void);

// Each is on a page of its own.
#define READER(name, instruction) \
    long name(void); \
    __asm__(".text; .globl " #name "; .balign 4096\n" #name ": " instruction "; shl $32, %rdx; or %rdx, %rax; ret; .balign 4096");
READER(run_early, "rdtsc")
READER(never_run, "rdtsc")
READER(never_run_ordered, "rdtscp")
READER(run_in_a_child, "rdtsc")

// Decoding from further back takes its first instruction for the operand of a `mov`.
long after_data(void);
__asm__(".text; .balign 4096; .fill 200, 1, 0x90; .byte 0xb8\n"
        "after_data: .cfi_startproc; rdtsc; shl $32, %rdx; or %rdx, %rax; ret; .cfi_endproc; .balign 4096");

// Its function can be decoded, so it gets a mark.
long marked(void), marked_ordered(void);
__asm__(".text; .balign 4096\n"
        "marked: .cfi_startproc; rdtsc; shl $32, %rdx; or %rdx, %rax; ret; .cfi_endproc\n"
        "marked_ordered: .cfi_startproc; rdtscp; shl $32, %rdx; or %rdx, %rax; ret; .cfi_endproc; .balign 4096");
// Room for `READS`. It also makes the file long enough to have marks.
long blank(void);
__asm__(".text; .globl blank; .balign 4096\nblank: ret; .fill 70000, 1, 0x90");
// The only kind that is out of the kernel's sight, by which the tests tell that the trap is gone: it lies in an operand.
// The short instruction after it leaves no room for a jump.
long hiding(void);
__asm__(".text; .balign 4096\n"
        "hiding: .cfi_startproc; .byte 0x48, 0xb8; rdtsc; nop; nop; shl $32, %rdx; or %rdx, %rax; ret; .cfi_endproc; .balign 4096");

static const char READS[] = "\x90\x0f\x31\x48\xc1\xe2\x20\x48\x09\xd0\xc3";
// `mov eax, 0x310f; ret`, with the same two bytes in the same place.
static const char ONLY_LOOKS_ALIKE[] = "\xb8\x0f\x31\0\0\xc3\0\0\0\0\0";

// Each search doubles the calls that the next one waits for.
static void get_busy(void) {
    static long calls = 20000;
    for (long i = 0; i < calls; i++) getppid();
    calls *= 2;
}

// The guest's counter is its monotonic clock.
#define SHOWS_CLUSTER_TIME(read) ({ \
    long long before = now_ns(CLOCK_MONOTONIC), cycles = (read)(); \
    CHECK(before <= cycles && cycles <= now_ns(CLOCK_MONOTONIC)); })

static int has_trap(void) {
    Function volatile hidden = (Function)((char *)hiding + 2);
    long long before = now_ns(CLOCK_MONOTONIC), cycles = hidden();
    return before <= cycles && cycles <= now_ns(CLOCK_MONOTONIC);
}

static void lose_the_trap(void) {
    for (long calls = 0; has_trap(); calls++) CHECK(getppid() > 0 && calls < 100000);
}

static Function generate(void *at, const char *code) {
    void *page = OK(mmap(at, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0));
    memcpy(page, code, sizeof READS);
    OK(mprotect(page, 4096, PROT_READ | PROT_EXEC));
    return page;
}

static void linked_code(void) {
    SHOWS_CLUSTER_TIME(run_early);
    get_busy();
    SHOWS_CLUSTER_TIME(run_early);
    EQ(wait_status(CHILD(SHOWS_CLUSTER_TIME(run_in_a_child))), 0);
    SHOWS_CLUSTER_TIME(never_run);
    get_busy();
    SHOWS_CLUSTER_TIME(never_run_ordered);
}

static void a_function_that_follows_data(void) {
    get_busy();
    SHOWS_CLUSTER_TIME(after_data);
}

static void a_library_loaded_later(void) {
    get_busy();
    Function read = dlsym(dlopen("/library", RTLD_NOW), "never_run");
    CHECK(read && read != never_run);
    SHOWS_CLUSTER_TIME(read);
    get_busy();
    SHOWS_CLUSTER_TIME(read);
}

static void generated_code_that_moves(void) {
    get_busy();
    Function read = generate(NULL, READS);
    SHOWS_CLUSTER_TIME(read);
    get_busy();
    read = OK(mremap(read, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, (void *)(1L << 32)));
    SHOWS_CLUSTER_TIME(read);
}

static void code_that_its_owner_copies(void) {
    Function read = generate(NULL, READS);
    SHOWS_CLUSTER_TIME(read);
    get_busy();
    SHOWS_CLUSTER_TIME(generate(NULL, (char *)read));
}

static void other_code_in_the_same_place(void) {
    Function function = generate(NULL, READS);
    SHOWS_CLUSTER_TIME(function);
    generate(function, ONLY_LOOKS_ALIKE);
    get_busy();
    EQ(function(), 0x310f);
}

static void another_library_in_the_same_place(void) {
    Function function = NULL;
    for (int reads = 1; reads >= 0; reads--) {
        int file = OK(memfd_create("code", 0));
        OK(write(file, reads ? READS : ONLY_LOOKS_ALIKE, sizeof READS));
        function = OK(mmap(function, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0));
        if (reads) SHOWS_CLUSTER_TIME(function);
        get_busy();
        if (reads) SHOWS_CLUSTER_TIME(function);
        else EQ(function(), 0x310f);
        OK(munmap(function, 4096));
    }
}

static void a_mapped_file_that_moves(void) {
    int file = OK(memfd_create("code", 0));
    OK(write(file, READS, sizeof READS));
    Function read = OK(mmap(NULL, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0));
    SHOWS_CLUSTER_TIME(read);
    get_busy();
    read = OK(mremap(read, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, (void *)(1L << 32)));
    SHOWS_CLUSTER_TIME(read);
}

static void marks_trap_in_its_place(void) {
    for (int i = 0; i < 30; i++) {
        lose_the_trap();
        SHOWS_CLUSTER_TIME(marked);
        SHOWS_CLUSTER_TIME(marked_ordered);
    }
    EQ(wait_status(CHILD(SHOWS_CLUSTER_TIME(marked); SHOWS_CLUSTER_TIME(run_in_a_child))), 0);
}

static void a_marked_page_that_is_dropped(void) {
    lose_the_trap();
    marked();
    lose_the_trap();
    OK(madvise(marked, 4096, MADV_DONTNEED));
    SHOWS_CLUSTER_TIME(marked);
    lose_the_trap();
    SHOWS_CLUSTER_TIME(marked);
}

static void linked_code_that_is_rewritten(void) {
    lose_the_trap();
    OK(mprotect(blank, 4096, PROT_READ | PROT_WRITE));
    memcpy(blank, READS, sizeof READS);
    OK(mprotect(blank, 4096, PROT_READ | PROT_EXEC));
    get_busy();
    SHOWS_CLUSTER_TIME(blank);
}

static void a_library_whose_file_is_rewritten(void) {
    EQ(system("cp /library /tmp/library"), 0);
    Dl_info library;
    Function function = dlsym(dlopen("/tmp/library", RTLD_NOW), "blank");
    CHECK(function != blank && dladdr(function, &library));
    lose_the_trap();
    OK(pwrite(OK(open("/tmp/library", O_WRONLY)), READS, sizeof READS, (char *)function - (char *)library.dli_fbase));
    SHOWS_CLUSTER_TIME(function);
}

static void generated_code_that_changes_after_it_ran(void) {
    Function function = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    memcpy(function, ONLY_LOOKS_ALIKE, sizeof READS);
    lose_the_trap();
    for (int i = 0; i < 50000; i++) EQ(function() + getppid(), 0x310f + getppid());
    memcpy(function, READS, sizeof READS);
    SHOWS_CLUSTER_TIME(function);
}

static void put_by_store(char *view, int file) { memcpy(view, READS, sizeof READS); }
static void put_by_write(char *view, int file) { OK(pwrite(file, READS, sizeof READS, 0)); }
static void put_by_child(char *view, int file) { EQ(wait_status(CHILD(put_by_store(view, file))), 0); }
static void put_by_new_view(char *view, int file) { put_by_store(OK(mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, file, 0)), file); }

static void put_by_kernel(char *view, int file) {
    int ends[2];
    OK(pipe(ends));
    OK(write(ends[1], READS, sizeof READS));
    EQ(read(ends[0], view, sizeof READS), sizeof READS);
}

// Changes a function as a JIT does, until the trap has stayed away through that.
static void run_with_no_trap(Function function, char *view) {
    int round = 0;
    do {
        lose_the_trap();
        for (int i = 0; i < 1000; i++) getppid();
        memcpy(view, (char[]){0xb8, ++round, 0, 0, 0, 0xc3}, 6);
        CHECK(function() == round && round < 100);
    } while (round < 3 || has_trap());
}

static void sealed_code_that_changes(void) {
    void (*const ways[])(char *, int) = {put_by_store, put_by_kernel, put_by_write, put_by_child, put_by_new_view};
    for (int way = 0; way < 5; way++)
        for (int is_shared = way >= 2; is_shared < 2; is_shared++) {
            int file = OK(memfd_create("code", 0)), flags = is_shared ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS;
            OK(ftruncate(file, 4096));
            char *code = OK(mmap(NULL, 4096, PROT_READ | PROT_EXEC | (is_shared ? 0 : PROT_WRITE), flags, file, 0));
            char *view = is_shared ? OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, flags, file, 0)) : code;
            run_with_no_trap((Function)code, view);
            // A process's first pages of generated code are closed at each call anyway.
            for (int i = 0; i < 1100; i++) ((Function)code)(), getppid();
            run_with_no_trap((Function)code, view);
            ways[way](view, file);
            SHOWS_CLUSTER_TIME((Function)code);
            lose_the_trap();
            SHOWS_CLUSTER_TIME((Function)code);
        }
}

static void a_reader_across_two_pages(void) {
    for (int later = 0; later < 2; later++) {
        char *code = OK(mmap(NULL, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        memcpy(code + 4094, READS, sizeof READS);
        char *first = code + 4096 * !later + 100, *second = code + 4096 * later + 100;
        *second = 0xc3;
        run_with_no_trap((Function)first, first);
        for (int i = 0; i < 1100; i++) ((Function)first)(), getppid();
        run_with_no_trap((Function)first, first);
        ((Function)second)();
        SHOWS_CLUSTER_TIME((Function)(code + 4094));
    }
}

// Each gives the counter only if `rcx`, `r11` and the carry are as they should be. It also jumps back to just past its reader.
long busy(void), busy_ordered(void);
#define BUSY_READER(name, instruction, rcx) \
    __asm__(".text; .globl " #name "; .balign 128\n" #name ": .cfi_startproc; mov $7, %ecx; mov $9, %r11d; stc; " instruction ";" \
            "2: lea -1(%r11), %r11; jnc 1f; cmp $" rcx ", %rcx; jne 1f; cmp $8, %r11; stc; je 2b; cmp $7, %r11; jne 1f;" \
            "shl $32, %rdx; or %rdx, %rax; ret; 1: xor %eax, %eax; ret; .cfi_endproc");
BUSY_READER(busy, "rdtsc", "7")
BUSY_READER(busy_ordered, "rdtscp", "0")

static void busy_readers_get_jumps(void) {
    lose_the_trap();
    // The first two have marks by now, and the others do not.
    for (int nth = 0; nth < 4; nth++) {
        Function read = nth % 2 ? busy : busy_ordered;
        if (nth >= 2) read = dlsym(dlopen("/library", RTLD_NOW), nth % 2 ? "busy" : "busy_ordered");
        for (int i = 0; i < 5000; i++) SHOWS_CLUSTER_TIME(read), getppid();
        EQ(((volatile unsigned char *)read)[12], 0xe9);
    }
    lose_the_trap();
    OK(mprotect((void *)((long)busy & -4096), 4096, PROT_READ | PROT_EXEC));
    EQ(memcmp((char *)busy + 12, READS + 1, 2), 0);
    SHOWS_CLUSTER_TIME(busy);
}

int main(void) {
    void (*const cases[])(void) = {
        linked_code, a_library_loaded_later, generated_code_that_moves, code_that_its_owner_copies,
        other_code_in_the_same_place, another_library_in_the_same_place, a_mapped_file_that_moves,
        a_function_that_follows_data, marks_trap_in_its_place, a_marked_page_that_is_dropped, linked_code_that_is_rewritten,
        a_library_whose_file_is_rewritten, generated_code_that_changes_after_it_ran, sealed_code_that_changes,
        a_reader_across_two_pages, busy_readers_get_jumps};
    int failures = 0;
    sleep(86400);
    for (size_t i = 0; i < sizeof cases / sizeof *cases; i++)
        if (wait_status(CHILD(cases[i]()))) failures++, fprintf(stderr, "case %zu failed\n", i);
    return failures;
}
