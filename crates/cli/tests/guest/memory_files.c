// Mappings of files, locked memory and the limits on both.
#include "files.h"
#include <linux/magic.h>
#include <setjmp.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#define PAGE 4096
#define RW (PROT_READ | PROT_WRITE)

static sigjmp_buf escape;
static void caught(int number) { siglongjmp(escape, number); }

// The signal that a statement raises, or 0.
#define SIGNAL_OF(statement) ({ \
    signal(SIGBUS, caught), signal(SIGSEGV, caught); \
    int signal_ = sigsetjmp(escape, 1); \
    if (!signal_) { statement; } \
    signal_; })

static int sized(const char *name, off_t size) {
    int fd = OK(open(name, O_RDWR | O_CREAT | O_TRUNC, 0755));
    OK(ftruncate(fd, size));
    return fd;
}

static volatile char *view(int fd, size_t pages, int protection, int flags) {
    return OK(mmap(NULL, pages * PAGE, protection, flags, fd, 0));
}

static void the_end_of_a_file(void) {
    for (int kind = 0; kind < 4; kind++) {
        int fd = kind < 2 ? sized("file", 0) : OK(memfd_create("file", 0)), ends[2];
        OK(ftruncate(fd, PAGE + 10));
        volatile char *at = view(fd, 4, RW, kind % 2 ? MAP_SHARED : MAP_PRIVATE);
        EQ(SIGNAL_OF(at[2 * PAGE - 1] = 1), 0);
        EQ(SIGNAL_OF(at[2 * PAGE] = 1), SIGBUS);
        EQ(SIGNAL_OF((void)at[3 * PAGE]), SIGBUS);
        OK(pipe(ends));
        FAILS(write(ends[1], (char *)at + 2 * PAGE, 1), EFAULT);
        FAILS(pread(fd, (char *)at + 2 * PAGE, 1, 0), EFAULT);
        // Another process moves the end.
        EQ(wait_status(CHILD(OK(pwrite(fd, "x", 1, 2 * PAGE)))), 0);
        EQ(at[2 * PAGE], 'x');
        at[2 * PAGE] = 'y';
        EQ(wait_status(CHILD(OK(ftruncate(fd, 1)))), 0);
        EQ(SIGNAL_OF((void)at[PAGE]), SIGBUS);
        OK(mprotect((char *)at, 4 * PAGE, PROT_READ));
        EQ(SIGNAL_OF((void)at[PAGE]), SIGBUS);
        EQ(SIGNAL_OF(at[PAGE] = 1), SIGSEGV);
        OK(ftruncate(fd, 4 * PAGE));
        EQ(at[2 * PAGE], 0);
    }
}

static void a_write_back_clears_what_is_past_the_end(void) {
    for (int is_memory = 0; is_memory < 2; is_memory++) {
        int fd = is_memory ? OK(memfd_create("file", 0)) : sized("file", 0);
        struct statfs volume;
        OK(ftruncate(fd, 2 * PAGE + 10)), OK(fstatfs(fd, &volume));
        volatile char *at = view(fd, 3, RW, MAP_SHARED), *last = at + 2 * PAGE + 9, kept = volume.f_type == TMPFS_MAGIC;
        last[0] = last[1] = 1;
        OK(fsync(fd));
        CHECK(last[0] == 1 && last[1] == kept);
        last[1] = 1;
        EQ(posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), 0);
        CHECK(last[0] == 1 && last[1] == kept);
        last[1] = 1;
        OK(sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE));
        CHECK(last[0] == 1 && last[1] == kept);
        FAILS(sync_file_range(fd, INT64_MAX, 1, 0), EINVAL);
        // What lies beyond a hole in the range is written back too.
        last[0] = 2, last[1] = 1;
        OK(munmap((char *)at + PAGE, PAGE));
        FAILS(msync((char *)at, 3 * PAGE, MS_SYNC), ENOMEM);
        CHECK(last[0] == 2 && last[1] == kept);
    }
}

static void the_end_of_anonymous_shared_memory(void) {
    int ends[2];
    OK(pipe(ends));
    volatile char *at = view(-1, 2, RW, MAP_SHARED | MAP_ANONYMOUS);
    at[PAGE] = 1;
    at = OK(mremap((char *)at, 2 * PAGE, PAGE, 0));
    for (int pages = 1; pages < 100; pages *= 8) {
        at = OK(mremap((char *)at, pages * PAGE, 8 * pages * PAGE, MREMAP_MAYMOVE));
        EQ(at[PAGE], 1);
        EQ(SIGNAL_OF(at[2 * PAGE] = 1), SIGBUS);
        EQ(SIGNAL_OF((void)at[7 * PAGE]), SIGBUS);
        FAILS(write(ends[1], (char *)at + 2 * PAGE, 1), EFAULT);
        FAILS(getcwd((char *)at + 2 * PAGE, PAGE) ? 0 : -1, EFAULT);
    }
    OK(mprotect((char *)at, 8 * PAGE, PROT_READ | PROT_EXEC));
    EQ(SIGNAL_OF((void)at[2 * PAGE]), SIGBUS);
    EQ(SIGNAL_OF(at[2 * PAGE] = 1), SIGSEGV);
    OK(mprotect((char *)at, 8 * PAGE, RW));
    EQ(wait_status(CHILD(at[PAGE] = 2; EQ(SIGNAL_OF(at[2 * PAGE] = 1), SIGBUS))), 0);
    EQ(at[PAGE], 2);
}

static void the_kernel_stores_through_a_mapping(void) {
    int fd = sized("file", 64 * PAGE), ends[2];
    char *at = (char *)view(fd, 64, RW, MAP_SHARED), text[4] = "";
    OK(pipe(ends));
    OK(write(ends[1], "abc", 3));
    EQ(read(ends[0], at + PAGE - 1, 3), 3);
    OK(fsync(fd));
    EQ(pread(fd, at + 32 * PAGE, 30 * PAGE, PAGE - 1), 30 * PAGE);
    OK(pread(fd, text, 3, 32 * PAGE));
    SAME(text, "abc");
    OK(clock_gettime(CLOCK_REALTIME, (struct timespec *)(at + 8 * PAGE)));
    CHECK(*(long *)(at + 8 * PAGE) > 0);
}

static void a_store_is_a_change(void) {
    int fd = sized("file", 100 * PAGE);
    OK(futimens(fd, (struct timespec[]){{1}, {1}}));
    view(fd, 100, RW, MAP_SHARED)[50 * PAGE] = 1;
    OK(fsync(fd));
    CHECK(status_of(fd).st_mtime > 1 && status_of(fd).st_blocks > 0);
}

// A kernel that made each of these a mapping of its own would pass the limit of 65,530.
static void scattered_stores(void) {
    for (int file = 0; file < 20; file++) {
        int fd = OK(memfd_create("scattered", 0));
        OK(ftruncate(fd, 4000 * PAGE));
        volatile char *at = view(fd, 4000, RW, MAP_SHARED);
        for (int page = 0; page < 4000; page += 2) at[page * PAGE] = 1;
    }
}

static void private_views(void) {
    int fd = sized("file", 2 * PAGE);
    volatile char *reader = view(fd, 2, PROT_READ, MAP_PRIVATE), *writer = view(fd, 2, RW, MAP_PRIVATE);
    writer[0] = 'w';
    OK(pwrite(fd, "ab", 2, 0));
    CHECK(reader[0] == 'a' && writer[0] == 'w' && writer[1] == 0);
    OK(mprotect((char *)reader, PAGE, RW));
    reader[0] = 'r';
    OK(madvise((char *)writer, PAGE, MADV_DONTNEED));
    CHECK(reader[1] == 'b' && writer[0] == 'a' && get("file")[0] == 'a');
}

static void a_private_page_follows_its_file_until_it_is_stored_to(void) {
    int fd = sized("followed", 2 * PAGE);
    volatile char *at = view(fd, 2, RW, MAP_PRIVATE);
    at[0] = 'w';
    for (const char *letter = "ab"; *letter; letter++) {
        OK(pwrite(fd, letter, 1, 0)), OK(pwrite(fd, letter, 1, PAGE));
        CHECK(at[0] == 'w' && at[PAGE] == *letter);
    }
    OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, PAGE, PAGE));
    CHECK(at[PAGE] == 0);
    at[PAGE + 1] = 'w';
    OK(pwrite(fd, "c", 1, PAGE));
    CHECK(at[PAGE] == 0);
}

static void seals(void) {
    int fd = OK(memfd_create("sealed", MFD_ALLOW_SEALING));
    OK(ftruncate(fd, PAGE));
    char *at = (char *)view(fd, 1, PROT_READ, MAP_SHARED);
    FAILS(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    OK(munmap(at, PAGE));
    view(fd, 1, RW, MAP_PRIVATE);
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE));
    FAILS(mmap(NULL, PAGE, RW, MAP_SHARED, fd, 0), EPERM);
    FAILS(mprotect((char *)view(fd, 1, PROT_READ, MAP_SHARED), PAGE, RW), EACCES);
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
}

static void a_program_is_not_written_while_it_runs(void) {
    EQ(system("cp /bin/cat program"), 0);
    int input[2], started[2], writer = OK(open("program", O_WRONLY));
    FAILS(execl("./program", "cat", NULL), ETXTBSY);
    OK(close(writer));
    OK(pipe2(input, O_CLOEXEC));
    OK(pipe2(started, O_CLOEXEC));
    pid_t child = CHILD(dup2(input[0], 0), OK(execl("./program", "cat", NULL)));
    OK(close(started[1]));
    EQ(read(started[0], &writer, 1), 0);
    FAILS(open("program", O_RDWR), ETXTBSY);
    FAILS(truncate("program", 0), ETXTBSY);
    OK(close(input[1]));
    EQ(wait_status(child), 0);
    OK(truncate("program", 0));
}

static void a_mapping_grows_down(void) {
    char *at = OK(mmap((void *)0x200000000, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN | MAP_FIXED_NOREPLACE, -1, 0));
    EQ(SIGNAL_OF(((volatile char *)at)[-1] = 1), 0);
    CHECK(getcwd(at - 3 * PAGE, PAGE));
    EQ(SIGNAL_OF(((volatile char *)at)[-(1L << 31)] = 1), SIGSEGV);
}

static void pages_leave_their_mapping_behind(void) {
    char *at = OK(mmap(NULL, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    at[0] = 1;
    FAILS(mremap(at, PAGE, 2 * PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL), EINVAL);
    char *moved = OK(mremap(at, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL));
    CHECK(moved[0] == 1 && at[0] == 0);
}

static void locked_memory(void) {
    char *at = OK(mmap(NULL, 3 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    unsigned char resident[3];
    OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){2 * PAGE, 2 * PAGE}));
    // Root has no limit.
    if (!getuid() && setuid(65534)) return;
    FAILS(mlockall(0), EINVAL);
    FAILS(mlockall(MCL_CURRENT | 64), EINVAL);
    FAILS(mlockall(MCL_CURRENT), ENOMEM);
    FAILS(mlock(at, 3 * PAGE), ENOMEM);
    OK(mlock(at, 2 * PAGE));
    OK(mincore(at, 3 * PAGE, resident));
    CHECK(resident[0] & resident[1] & 1);
    FAILS(madvise(at, PAGE, MADV_DONTNEED), EINVAL);
    OK(mlockall(MCL_FUTURE));
    FAILS(mmap(NULL, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), EAGAIN);
    OK(munlockall());
    OK(madvise(at, PAGE, MADV_DONTNEED));
}

static void the_limit_on_data(void) {
    OK(setrlimit(RLIMIT_DATA, &(struct rlimit){64 << 20, 64 << 20}));
    FAILS(mmap(NULL, 65 << 20, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
    FAILS(sbrk(65 << 20), ENOMEM);
    OK(mmap(NULL, 65 << 20, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    char *at = OK(mmap(NULL, 65 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    FAILS(mprotect(at, 65 << 20, RW), ENOMEM);
    OK(mprotect(at, 60 << 20, RW));
}

static void protection_changes_up_to_a_hole(void) {
    volatile char *at = OK(mmap(NULL, 3 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(munmap((char *)at + PAGE, PAGE));
    FAILS(mprotect((char *)at, 3 * PAGE, PROT_READ), ENOMEM);
    CHECK(SIGNAL_OF(at[0] = 1) == SIGSEGV && SIGNAL_OF(at[2 * PAGE] = 1) == 0);
}

static void neighbours_keep_their_own_openings_of_a_file(void) {
    OK(close(sized("halves", 1)));
    int first = sized("halves", 2 * PAGE), second = OK(open("halves", O_RDWR));
    char *room = OK(mmap(NULL, 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(mmap(room + PAGE, PAGE, RW, MAP_SHARED | MAP_FIXED, first, PAGE));
    OK(flock(first, LOCK_EX)), OK(close(first));
    room[PAGE] = 2;
    OK(mmap(room, PAGE, RW, MAP_SHARED | MAP_FIXED, second, 0));
    FAILS(flock(second, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    EQ(room[PAGE], 2);
    OK(munmap(room + PAGE, PAGE));
    OK(flock(second, LOCK_EX | LOCK_NB));
}

static void a_private_page_is_its_own_only_by_a_store(void) {
    // The first two pages have data, and the last two are holes that are far from any.
    enum { FAR = 64 };
    int fd = sized("file", (FAR + 2) * PAGE);
    OK(pwrite(fd, "old", 3, 0)), OK(pwrite(fd, "old", 3, PAGE));
    volatile char *private = view(fd, FAR + 2, RW, MAP_PRIVATE), *shared = view(fd, FAR + 2, RW, MAP_SHARED);
    for (int page = 0; page <= FAR; page += FAR) {
        long stored = page * PAGE, read = stored + PAGE, old = page ? 0 : 'o';
        private[stored] = private[stored];
        EQ(private[read], old);
        // Both now have these pages.
        pid_t relative = CHILD(raise(SIGSTOP); EQ(private[stored], old), EQ(private[read], 'w'));
        OK(waitpid(relative, NULL, WUNTRACED));
        shared[stored] = shared[read] = 's';
        EQ(private[stored], old), EQ(private[read], 's');
        OK(pwrite(fd, "w", 1, stored)), OK(pwrite(fd, "w", 1, read));
        EQ(private[stored], old), EQ(private[read], 'w');
        OK(kill(relative, SIGCONT));
        EQ(wait_status(relative), 0);
    }
    OK(ftruncate(fd, PAGE + 1));
    EQ(private[PAGE + 1], 0);
    OK(pwrite(fd, "new", 3, PAGE));
    EQ(private[PAGE + 1], 'e');
}

static void each_mapping_stamps_the_file_at_its_first_store(void) {
    int fd = sized("file", 2 * PAGE);
    struct stat status;
    volatile char *first = view(fd, 2, RW, MAP_SHARED), *second = view(fd, 2, RW, MAP_SHARED);
    first[0] = first[PAGE] = 1;
    for (int way = 0; way < 3; way++) {
        OK(futimens(fd, (struct timespec[]){{1, 0}, {1, 0}}));
        if (way < 2) second[way * PAGE] = 2;
        else EQ(wait_status(CHILD(first[0] = 3)), 0);
        OK(fstat(fd, &status));
        CHECK(status.st_mtime > 1);
    }
}

static void stores_to_a_sparse_file_take_only_their_pages(void) {
    int fd = OK(memfd_create("table", 0));
    struct stat status;
    OK(ftruncate(fd, 32L << 30));
    volatile char *table = view(fd, 8 << 20, RW, MAP_SHARED | MAP_NORESERVE);
    for (long record = 0; record < 10000; record++)
        for (int page = 5; page < 7; page++) table[(record * 800 + page) * PAGE] = 1;
    OK(fstat(fd, &status));
    EQ(status.st_blocks * 512, 20000 * PAGE);
    OK(munmap((char *)table, 32L << 30)), OK(close(fd));
}

int main(void) {
    RUN(a_private_page_is_its_own_only_by_a_store);
    RUN(each_mapping_stamps_the_file_at_its_first_store);
    RUN(stores_to_a_sparse_file_take_only_their_pages);
    RUN(neighbours_keep_their_own_openings_of_a_file);
    RUN(the_end_of_a_file);
    RUN(a_write_back_clears_what_is_past_the_end);
    RUN(the_end_of_anonymous_shared_memory);
    RUN(the_kernel_stores_through_a_mapping);
    RUN(a_store_is_a_change);
    RUN_APART(scattered_stores);
    RUN(private_views);
    RUN(a_private_page_follows_its_file_until_it_is_stored_to);
    RUN(seals);
    RUN(a_program_is_not_written_while_it_runs);
    RUN(a_mapping_grows_down);
    RUN(pages_leave_their_mapping_behind);
    RUN_APART(locked_memory);
    RUN_APART(the_limit_on_data);
    RUN(protection_changes_up_to_a_hole);
}
