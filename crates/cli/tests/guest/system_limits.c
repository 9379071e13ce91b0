// What a call does and leaves undone when it meets a hole or a limit half-way.
#include "check.h"
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>

enum { PAGE = 4096 };

static char *anonymous(size_t len, int sharing) {
    return OK(mmap(NULL, len, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0));
}

static void advice_reaches_both_sides_of_a_hole(void) {
    char *pages = memset(anonymous(3 * PAGE, MAP_PRIVATE), 1, 3 * PAGE);
    OK(munmap(pages + PAGE, PAGE));
    FAILS(madvise(pages, 3 * PAGE, MADV_DONTNEED), ENOMEM);
    CHECK(pages[0] == 0 && pages[2 * PAGE] == 0);
}

static void a_read_counts_what_came_before_a_bad_page(void) {
    char *pages = anonymous(2 * PAGE, MAP_PRIVATE);
    OK(mprotect(pages + PAGE, PAGE, PROT_NONE));
    EQ(read(OK(open("/dev/zero", O_RDONLY)), pages + 64, PAGE), PAGE - 64);
    EQ(syscall(SYS_getrandom, pages, 2 * PAGE, 0), PAGE);
}

static void shared_pages_can_be_mapped_twice(void) {
    char *first = anonymous(2 * PAGE, MAP_SHARED), *second = OK(mremap(first + PAGE, 0, PAGE, MREMAP_MAYMOVE));
    *second = 7;
    CHECK(second != first + PAGE && first[PAGE] == 7);
    FAILS(mremap(anonymous(PAGE, MAP_PRIVATE), 0, PAGE, MREMAP_MAYMOVE), EINVAL);
}

static void a_mapping_that_moves_counts_once(void) {
    OK(setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30}));
    char *grown = OK(mremap(anonymous(600 << 20, MAP_PRIVATE), 600 << 20, 700 << 20, MREMAP_MAYMOVE));
    FAILS(mremap(grown, 700 << 20, 1100 << 20, MREMAP_MAYMOVE), ENOMEM);
}

static void an_open_with_no_descriptor_left_changes_no_file(void) {
    int kept = OK(creat("kept", 0600));
    EQ(write(kept, "abc", 3), 3);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 16}));
    while (dup(kept) >= 0) {}
    FAILS(creat("kept", 0600), EMFILE);
    FAILS(creat("new", 0600), EMFILE);
    EQ(lseek(kept, 0, SEEK_END), 3);
    FAILS(access("new", F_OK), ENOENT);
}

int main(void) {
    RUN(advice_reaches_both_sides_of_a_hole);
    RUN(a_read_counts_what_came_before_a_bad_page);
    RUN(shared_pages_can_be_mapped_twice);
    RUN_APART(a_mapping_that_moves_counts_once);
    RUN_APART(an_open_with_no_descriptor_left_changes_no_file);
}
