// The most that a process has held, however it gave that back.
#include "check.h"
#include <sys/mman.h>
#include <sys/resource.h>

enum { MIB = 1 << 20, HELD = 48 * MIB, SLACK_KIB = 8 << 10 };

#define NEAR(kib, bytes) ({ long kib_ = (kib); if (labs(kib_ - (bytes) / 1024) > SLACK_KIB) FAIL("%s is %ld", #kib, kib_); })

static char *reserve(size_t bytes) { return OK(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)); }

static char *fill(char *start, size_t bytes) {
    for (size_t at = 0; at < bytes; at += 4096) ((volatile char *)start)[at] = 1;
    return start;
}

static char *hold(void) { return fill(reserve(HELD), HELD); }

static long peak_kib(int who) {
    struct rusage usage;
    return OK(getrusage(who, &usage)), usage.ru_maxrss;
}

static long status_kib(const char *name) {
    char text[8192] = "";
    OK(read(OK(open("/proc/self/status", O_RDONLY)), text, sizeof text - 1));
    CHECK(strstr(text, name));
    return atol(strstr(text, name) + strlen(name));
}

static long peak_of(pid_t child) {
    struct rusage usage;
    int status;
    EQ(wait4(child, &status, 0, &usage), child);
    CHECK(status == 0 || status == SIGKILL);
    return usage.ru_maxrss;
}

static void release(int way) {
    char *held = way == 0 ? fill(OK(sbrk(HELD)), HELD) : hold();
    if (way == 0) OK(sbrk(-HELD));
    if (way == 1) OK(munmap(held, HELD));
    if (way == 2) OK(madvise(held, HELD, MADV_DONTNEED));
    if (way == 3) OK(mremap(held, HELD, 4096, 0));
    if (way == 4) OK(mmap(held, HELD, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    if (way == 5) OK(mremap(reserve(HELD), HELD, HELD, MREMAP_MAYMOVE | MREMAP_FIXED, held));
    for (int at = 0; way == 6 && at < HELD; at += 4096) OK(munmap(held + at, 4096));
}

static void what_was_given_back_counts_once(void) {
    for (int way = 0; way <= 6; way++) {
        EQ(wait_status(CHILD(release(way); release(way); NEAR(status_kib("VmRSS:"), 0);
                             NEAR(peak_kib(RUSAGE_SELF), HELD); NEAR(status_kib("VmHWM:"), HELD))), 0);
    }
}

static void a_parent_learns_the_peak_of_its_largest_descendant(void) {
    EQ(peak_kib(RUSAGE_CHILDREN), 0);
    NEAR(peak_of(CHILD(reserve(HELD))), 0);
    NEAR(peak_of(CHILD(hold())), HELD);
    NEAR(peak_of(CHILD(hold(); raise(SIGKILL))), HELD);
    NEAR(peak_of(CHILD(hold(); execlp("true", "true", NULL); _exit(1))), HELD);
    NEAR(peak_of(CHILD(wait_status(CHILD(hold(), hold())))), 2 * HELD);
    NEAR(peak_of(CHILD()), 0);
    NEAR(peak_kib(RUSAGE_CHILDREN), 2 * HELD);
    NEAR(peak_kib(RUSAGE_SELF), 0);
}

static void a_peak_can_be_forgotten_and_is_not_inherited(void) {
    release(1);
    NEAR(peak_of(CHILD()), 0);
    EQ(write(OK(open("/proc/self/clear_refs", O_WRONLY)), "5", 1), 1);
    NEAR(status_kib("VmHWM:"), 0);
    hold();
    NEAR(peak_of(CHILD()), HELD);
}

static void shared_memory_counts_for_those_who_use_it(void) {
    char *shared = OK(mmap(NULL, 2 * HELD, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    NEAR(peak_of(CHILD(fill(shared, HELD); OK(munmap(shared, 2 * HELD)))), HELD);
    NEAR(peak_of(CHILD(fill(shared, HELD / 2); hold())), HELD / 2 + HELD);
    NEAR(peak_of(CHILD(for (int at = 0; at < HELD; at += 4096) EQ(((volatile char *)shared)[at], 1))), HELD);
    int file = OK(memfd_create("", 0));
    OK(ftruncate(file, HELD));
    shared = OK(mmap(NULL, HELD, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    NEAR(peak_of(CHILD(fill(shared, HELD); OK(munmap(shared, HELD)))), HELD);
    NEAR(peak_kib(RUSAGE_SELF), 0);
}

static void store_and_lose(int file, int way) {
    OK(ftruncate(file, 0)), OK(ftruncate(file, HELD));
    char *held = fill(OK(mmap(NULL, HELD, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)), HELD);
    if (way == 0) OK(ftruncate(file, 0));
    if (way == 1) OK(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, HELD));
    if (way == 2) OK(msync(held, HELD, MS_SYNC)), OK(munmap(held, HELD));
    hold();
}

static void stores_to_a_file_count_until_it_loses_them(void) {
    int files[] = {OK(memfd_create("", 0)), OK(open("peaks", O_RDWR | O_CREAT, 0600))};
    OK(unlink("peaks"));
    for (int way = 0; way < 6; way++) NEAR(peak_of(CHILD(store_and_lose(files[way / 3], way % 3))), HELD);
    for (int nth = 0; nth < 2; nth++) {
        OK(ftruncate(files[nth], HELD));
        char *shared = OK(mmap(NULL, HELD, PROT_READ | PROT_WRITE, MAP_SHARED, files[nth], 0));
        char *copied = OK(mmap(NULL, HELD, PROT_READ | PROT_WRITE, MAP_PRIVATE, files[nth], 0));
        NEAR(peak_of(CHILD(fill(shared, HELD); OK(msync(shared, HELD, MS_SYNC)); hold())), 2 * HELD);
        NEAR(peak_of(CHILD(fill(copied, HELD); OK(ftruncate(files[nth], 0)))), HELD);
        OK(ftruncate(files[nth], HELD));
        NEAR(peak_of(CHILD(fill(shared, HELD); OK(ftruncate(files[nth], 0)))), HELD);
    }
}

static void load_and_lose(int file, int way) {
    for (int at = 0; at < HELD; at += 4096) EQ(pwrite(file, "x", 1, at), 1);
    char *held = OK(mmap(NULL, HELD, PROT_READ, way % 2 ? MAP_SHARED : MAP_PRIVATE, file, 0));
    NEAR(status_kib("VmHWM:"), 0);
    for (int at = 0; at < HELD; at += 4096) EQ(((volatile char *)held)[at], 'x');
    if (way == 0) OK(madvise(held, HELD, MADV_DONTNEED)), fill(reserve(HELD), HELD / 2);
    if (way == 1) OK(munmap(held, HELD));
    if (way == 2) OK(mprotect(held, HELD, PROT_READ | PROT_WRITE)), fill(held, HELD / 2);
    if (way == 3) OK(ftruncate(file, 0));
    if (way == 4) reserve(MIB), NEAR(status_kib("VmRSS:"), HELD), NEAR(status_kib("RssAnon:"), 0);
}

static void loads_from_a_file_count_too(void) {
    int file = OK(open(".", O_RDWR | O_TMPFILE, 0600));
    for (int way = 0; way < 5; way++) NEAR(peak_of(CHILD(load_and_lose(file, way))), HELD);
}

static void load_what_came_later(int file, int way) {
    OK(ftruncate(file, 0)), OK(ftruncate(file, way % 2 ? HELD : 0));
    volatile char *held = OK(mmap(NULL, 2 * HELD, PROT_READ, way < 2 ? MAP_SHARED : MAP_PRIVATE, file, 0));
    for (int at = 0; way % 2 && at < HELD / 2; at += 4096) EQ(held[at], 0);
    OK(ftruncate(file, 0));
    for (int at = 0; at < HELD; at += 4096) EQ(pwrite(file, "x", 1, at), 1);
    NEAR(status_kib("VmRSS:"), 0);
    for (int at = 0; at < HELD; at += 4096) EQ(held[at], 'x');
}

static void so_do_loads_where_it_has_grown_and_those_of_calls(void) {
    int file = OK(open(".", O_RDWR | O_TMPFILE, 0600)), copy = OK(open(".", O_RDWR | O_TMPFILE, 0600));
    for (int way = 0; way < 4; way++) NEAR(peak_of(CHILD(load_what_came_later(file, way))), HELD);
    char *held = OK(mmap(NULL, HELD - 4096, PROT_READ, MAP_SHARED, file, 0));
    NEAR(peak_of(CHILD(EQ(write(copy, held, HELD - 4096), HELD - 4096))), HELD);
}

static void run_through(char *code) {
    for (int at = 0; at < HELD; at += 4096) ((void (*)(void))(code + at))();
}

static const char constants[HELD / 2] = {1};

static void code_and_the_programs_constants_count(void) {
    NEAR(peak_kib(RUSAGE_SELF), 0);
    int file = OK(open(".", O_RDWR | O_TMPFILE, 0600));
    for (int at = 0; at < HELD; at += 4096) EQ(pwrite(file, "\xc3", 1, at), 1);
    char *code = OK(mmap(NULL, HELD, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0));
    run_through(code);
    NEAR(peak_kib(RUSAGE_SELF), HELD);
    NEAR(peak_of(CHILD()), 0);
    NEAR(peak_of(CHILD(run_through(code))), HELD);
    for (int at = 4096; at < sizeof constants; at += 4096) EQ(((const volatile char *)constants)[at], 0);
    NEAR(peak_kib(RUSAGE_SELF), HELD + HELD / 2);
}

static void the_most_that_was_mapped_is_kept(void) {
    long size_kib = status_kib("VmSize:"), data_kib = status_kib("VmData:");
    char *held = reserve(HELD);
    NEAR(status_kib("VmData:") - data_kib, HELD);
    OK(munmap(held, HELD));
    NEAR(status_kib("VmPeak:") - size_kib, HELD);
    NEAR(status_kib("VmData:") - data_kib, 0);
}

int main(void) {
    RUN_APART(loads_from_a_file_count_too);
    RUN_APART(so_do_loads_where_it_has_grown_and_those_of_calls);
    RUN_APART(the_most_that_was_mapped_is_kept);
    RUN_APART(what_was_given_back_counts_once);
    RUN_APART(a_parent_learns_the_peak_of_its_largest_descendant);
    RUN_APART(a_peak_can_be_forgotten_and_is_not_inherited);
    RUN_APART(shared_memory_counts_for_those_who_use_it);
    RUN_APART(stores_to_a_file_count_until_it_loses_them);
    RUN(code_and_the_programs_constants_count);
}
