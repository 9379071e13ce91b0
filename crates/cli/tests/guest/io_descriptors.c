// Descriptors, the read and write families, and copies between files.
#include "check.h"
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

static int file_with(const char *name, const char *text) {
    int fd = OK(open(name, O_RDWR | O_CREAT | O_TRUNC, 0600));
    EQ(pwrite(fd, text, strlen(text), 0), strlen(text));
    return fd;
}

static int holds(int fd, const char *text) {
    char found[64] = "";
    OK(pread(fd, found, sizeof found - 1, 0));
    return !strcmp(found, text);
}

static void copies_share_status_but_not_close_on_exec(void) {
    int fd = file_with("a", "0123456789"), copy = OK(fcntl(fd, F_DUPFD_CLOEXEC, 50));
    EQ(copy, 50);
    EQ(fcntl(copy, F_GETFD), FD_CLOEXEC);
    EQ(fcntl(fd, F_GETFD), 0);
    EQ(lseek(fd, 4, SEEK_SET), 4);
    EQ(lseek(copy, 0, SEEK_CUR), 4);
    OK(fcntl(fd, F_SETFL, O_APPEND | O_WRONLY | O_TRUNC));
    OK(ioctl(fd, FIONBIO, &(int){1}));
    EQ(fcntl(copy, F_GETFL) & (O_ACCMODE | O_APPEND | O_NONBLOCK | O_TRUNC), O_RDWR | O_APPEND | O_NONBLOCK);
    EQ(dup2(copy, copy), copy);
    EQ(fcntl(copy, F_GETFD), FD_CLOEXEC);
    EQ(dup2(fd, copy), copy);
    EQ(fcntl(copy, F_GETFD), 0);
    OK(ioctl(copy, FIOCLEX));
    EQ(fcntl(copy, F_GETFD), FD_CLOEXEC);
    FAILS(dup3(fd, fd, 0), EINVAL);
    FAILS(dup3(fd, 51, O_NONBLOCK), EINVAL);
    FAILS(dup2(99, 99), EBADF);
    FAILS(dup2(fd, -1), EBADF);
    FAILS(fcntl(fd, F_DUPFD, -1), EINVAL);
    FAILS(ioctl(fd, TCGETS, (char[64]){0}), ENOTTY);
    OK(close(fd));
    FAILS(close(fd), EBADF);
    EQ(dup(copy), fd);
}

static void ranges_close_and_the_limit_holds(void) {
    for (int fd = 20; fd < 24; fd++) OK(dup2(1, fd));
    OK(close_range(21, 22, 0));
    OK(close_range(23, ~0u, CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE));
    EQ(fcntl(20, F_GETFD), 0);
    FAILS(fcntl(22, F_GETFD), EBADF);
    EQ(fcntl(23, F_GETFD), FD_CLOEXEC);
    FAILS(close_range(5, 4, 0), EINVAL);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 16}));
    FAILS(dup2(1, 16), EBADF);
    FAILS(fcntl(1, F_DUPFD, 16), EINVAL);
    while (dup(1) >= 0) {}
    EQ(errno, EMFILE);
    OK(close(15));
    FAILS(pipe((int[2]){0}), EMFILE);
    EQ(dup(1), 15);
}

static void vectors_and_offsets(void) {
    int fd = file_with("b", "");
    struct iovec out[] = {{"ab", 2}, {"", 0}, {"cde", 3}};
    EQ(writev(fd, out, 3), 5);
    EQ(pwritev(fd, out, 1, 3), 2);
    EQ(pwritev2(fd, out + 2, 1, 0, RWF_APPEND), 3);
    CHECK(holds(fd, "abcabcde"));
    EQ(lseek(fd, 0, SEEK_CUR), 5);
    char first[2], second[8];
    struct iovec in[] = {{first, 2}, {second, 8}};
    EQ(preadv(fd, in, 2, 1), 7);
    CHECK(!memcmp(first, "bc", 2) && !memcmp(second, "abcde", 5));
    EQ(preadv2(fd, in, 2, -1, 0), 3);
    EQ(readv(fd, in, 2), 0);
    FAILS(pread(fd, first, 1, -1), EINVAL);
    FAILS(preadv(fd, in, 2, -1), EINVAL);
    FAILS(syscall(SYS_readv, fd, in, 1025), EINVAL);
    FAILS(preadv2(fd, in, 2, 0, 1 << 30), EOPNOTSUPP);
    FAILS(syscall(SYS_pread64, fd, NULL, 1, 0), EFAULT);
    FAILS(lseek(fd, 0, 9), EINVAL);
    FAILS(write(OK(open("b", O_RDONLY)), "x", 1), EBADF);
    int path = OK(open("b", O_PATH));
    FAILS(read(path, first, 1), EBADF);
    FAILS(fcntl(path, F_SETFL, 0), EBADF);
    CHECK(fcntl(OK(dup(path)), F_GETFL) & O_PATH);
}

static void files_are_copied(void) {
    int from = file_with("c", "0123456789"), to = file_with("d", "");
    off_t offset = 7, target = 1;
    EQ(sendfile(to, from, &offset, 100), 3);
    EQ(offset, 10);
    EQ(sendfile(to, from, NULL, 2), 2);
    EQ(copy_file_range(from, NULL, to, NULL, 2, 0), 2);
    EQ(copy_file_range(from, NULL, to, &target, 1, 0), 1);
    EQ(target, 2);
    CHECK(holds(to, "7490123"));
    EQ(copy_file_range(from, &offset, to, NULL, 5, 0), 0);
    FAILS(copy_file_range(from, &(off_t){0}, from, &(off_t){2}, 5, 0), EINVAL);
    OK(ftruncate(from, 1 << 20));
    EQ(sendfile(to, from, NULL, 2 << 20), (1 << 20) - 5);
}

static void pipes_are_spliced(void) {
    int from = file_with("e", "0123456789"), to = file_with("f", ""), first[2], second[2];
    OK(pipe(first)), OK(pipe(second));
    FAILS(splice(first[0], NULL, to, NULL, 1, SPLICE_F_NONBLOCK), EAGAIN);
    FAILS(splice(from, NULL, to, NULL, 1, 0), EINVAL);
    FAILS(splice(first[0], &(off_t){0}, to, NULL, 1, 0), ESPIPE);
    EQ(splice(from, &(off_t){6}, first[1], NULL, 100, 0), 4);
    EQ(sendfile(first[1], from, NULL, 1), 1);
    EQ(vmsplice(first[1], &(struct iovec){"xy", 2}, 1, 0), 2);
    EQ(tee(first[0], second[1], 2, 0), 2);
    EQ(splice(first[0], NULL, second[1], NULL, 100, 0), 7);
    EQ(splice(second[0], NULL, to, NULL, 100, 0), 9);
    CHECK(holds(to, "6767890xy"));
    OK(close(first[1]));
    EQ(splice(first[0], NULL, to, NULL, 1, 0), 0);
}

int main(void) {
    RUN(copies_share_status_but_not_close_on_exec);
    RUN_APART(ranges_close_and_the_limit_holds);
    RUN(vectors_and_offsets);
    RUN(files_are_copied);
    RUN(pipes_are_spliced);
}
