// mmap and its family.
#include "check.h"
#include <sys/mman.h>

#define PAGE 4096
#define RW (PROT_READ | PROT_WRITE)

static char *anonymous(size_t pages, int flags) { return OK(mmap(NULL, pages * PAGE, RW, flags | MAP_ANONYMOUS, -1, 0)); }

static int is_mapped(char *address) {
    unsigned char resident;
    return mincore(address, PAGE, &resident) == 0;
}

static void bad_arguments(void) {
    char *pages = anonymous(2, MAP_PRIVATE);
    FAILS(mmap(NULL, 0, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), EINVAL);
    FAILS(mmap(NULL, PAGE, RW, MAP_ANONYMOUS, -1, 0), EINVAL);
    FAILS(mmap(NULL, PAGE, RW, MAP_PRIVATE, 999, 0), EBADF);
    FAILS(mmap(NULL, 1UL << 60, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
    FAILS(mmap(pages + 1, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0), EINVAL);
    FAILS(mmap(pages, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);
    FAILS(munmap(pages + 1, PAGE), EINVAL);
    OK(munmap(pages + PAGE, PAGE));
    FAILS(mprotect(pages, 2 * PAGE, RW), ENOMEM);
    FAILS(madvise(pages, 2 * PAGE, MADV_NORMAL), ENOMEM);
    FAILS(msync(pages, 2 * PAGE, MS_SYNC), ENOMEM);
}

static void holes_and_protection(void) {
    char *pages = anonymous(5, MAP_PRIVATE);
    memset(pages, 7, 5 * PAGE);
    OK(munmap(pages + PAGE, PAGE));
    OK(mprotect(pages + 3 * PAGE, PAGE, PROT_READ));
    CHECK(is_mapped(pages) && !is_mapped(pages + PAGE) && is_mapped(pages + 2 * PAGE));
    EQ(WTERMSIG(wait_status(CHILD(*(volatile char *)(pages + 3 * PAGE) = 1))), SIGSEGV);
    FAILS(getcwd(pages + 3 * PAGE, PAGE) ? 0 : -1, EFAULT);
    OK(madvise(pages + 4 * PAGE, PAGE, MADV_DONTNEED));
    CHECK(pages[3 * PAGE] == 7 && pages[4 * PAGE] == 0);
}

static void remapping_keeps_contents(void) {
    for (int shared = 0; shared < 2; shared++) {
        char *pages = anonymous(8, shared ? MAP_SHARED : MAP_PRIVATE);
        strcpy(pages + PAGE, "kept");
        FAILS(mremap(pages, 2 * PAGE, 4 * PAGE, 0), ENOMEM);
        char *moved = OK(mremap(pages, 2 * PAGE, 4 * PAGE, MREMAP_MAYMOVE));
        CHECK(moved != pages && !is_mapped(pages) && !strcmp(moved + PAGE, "kept") && moved[3 * PAGE] == 0);
        EQ(mremap(moved, 4 * PAGE, 2 * PAGE, 0), moved);
        EQ(mremap(moved, 2 * PAGE, 3 * PAGE, 0), moved);
        EQ(mremap(moved, 3 * PAGE, 3 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, pages), pages);
        CHECK(!strcmp(pages + PAGE, "kept"));
    }
}

static void what_a_child_gets(void) {
    char *private = anonymous(1, MAP_PRIVATE), *shared = anonymous(1, MAP_SHARED);
    char *wiped = anonymous(1, MAP_PRIVATE), *omitted = anonymous(1, MAP_PRIVATE);
    *private = *shared = *wiped = *omitted = 1;
    OK(madvise(wiped, PAGE, MADV_WIPEONFORK));
    OK(madvise(omitted, PAGE, MADV_DONTFORK));
    EQ(wait_status(CHILD(CHECK(*private == 1 && *wiped == 0 && !is_mapped(omitted)); *private = *shared = 2)), 0);
    CHECK(*private == 1 && *shared == 2 && *wiped == 1 && *omitted == 1);
}

static void file_views(void) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    EQ(pwrite(fd, "old", 4, PAGE), 4);
    char *shared = OK(mmap(NULL, 2 * PAGE, RW, MAP_SHARED, fd, 0));
    char *private = OK(mmap(NULL, PAGE, RW, MAP_PRIVATE, fd, PAGE));
    strcpy(private, "own");
    CHECK(!strcmp(shared + PAGE, "old"));
    EQ(pwrite(fd, "new", 4, PAGE), 4);
    CHECK(!strcmp(shared + PAGE, "new") && !strcmp(private, "own"));
    OK(madvise(private, PAGE, MADV_DONTNEED));
    CHECK(!strcmp(private, "new"));

    int reader = OK(open("file", O_RDONLY));
    FAILS(mmap(NULL, PAGE, RW, MAP_SHARED, reader, 0), EACCES);
    FAILS(mmap(NULL, PAGE, RW, MAP_PRIVATE, reader, -PAGE), EOVERFLOW);
    FAILS(mprotect(OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, reader, 0)), PAGE, RW), EACCES);
}

static void the_break_moves(void) {
    char *start = sbrk(0);
    OK(brk(start + 3 * PAGE));
    start[2 * PAGE] = 1;
    OK(brk(start));
    OK(brk(start + 3 * PAGE));
    EQ(start[2 * PAGE], 0);
    OK(brk(start));
}

static void a_shared_mapping_can_show_its_pages_in_another_order(void) {
    int file = OK(memfd_create("pages", 0));
    OK(pwrite(file, "b", 1, 4096));
    char *pages = OK(mmap(NULL, 8192, PROT_READ, MAP_SHARED, file, 0));
    OK(remap_file_pages(pages, 4096, 0, 1, 0));
    EQ(pages[0], 'b');
    FAILS(remap_file_pages(pages, 4096, PROT_READ, 0, 0), EINVAL);
}

int main(void) {
    RUN(bad_arguments);
    RUN(holes_and_protection);
    RUN(remapping_keeps_contents);
    RUN(what_a_child_gets);
    RUN(file_views);
    RUN(the_break_moves);
    RUN(a_shared_mapping_can_show_its_pages_in_another_order);
}
