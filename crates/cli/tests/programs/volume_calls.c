// Makes the calls with these numbers in its working folder, two seconds after its start. With none, it says how many there are.
// The folder has the files `f` and `g`, and the empty folder `d`. A call may fail, as it does after a wipe or under a fault.
#include "../guest/files.h"
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

enum { CALLS = 30, PAGE = 4096 };
static _Alignas(PAGE) char page[PAGE];
static int file, direct, durable, ends[2];

static long make_call(int number) {
    switch (number) {
    case 0: return unlink("g");
    case 1: return rename("g", "h");
    case 2: return renameat2(AT_FDCWD, "f", AT_FDCWD, "g", RENAME_EXCHANGE);
    case 3: return rmdir("d");
    case 4: return mkdir("e", 0700);
    case 5: return creat("new", 0600);
    case 6: return link("f", "hard");
    case 7: return symlink("f", "soft");
    case 8: return mkfifo("fifo", 0600);
    case 9: return chmod("g", 0604);
    case 10: return fchown(file, 7, 7);
    case 11: return chmod(".", 0701);
    case 12: return utimensat(AT_FDCWD, "g", (struct timespec[]){{7}, {7}}, 0);
    case 13: return fsetxattr(file, "user.a", "b", 1, 0);
    case 14: return truncate("g", 1);
    case 15: return ftruncate(file, 9 * PAGE);
    case 16: return open("g", O_WRONLY | O_TRUNC);
    case 17: return fallocate(file, 0, 0, 9 * PAGE);
    case 18: return fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, PAGE);
    case 19: return pwrite(file, "x", 1, 0);
    case 20: return lseek(file, 0, SEEK_END) + write(file, page, PAGE);
    case 21: return pwrite(direct, page, PAGE, 0);
    case 22: return pwrite(durable, "y", 1, 0);
    case 23: return copy_file_range(file, &(off64_t){0}, creat("copy", 0600), 0, PAGE, 0);
    case 24: return pread(file, page, 9, PAGE);
    case 25: return pread(direct, page, PAGE, 0);
    case 26: return sendfile(ends[1], file, &(off_t){0}, 9);
    case 27: return fsync(file);
    case 28: return flock(file, LOCK_EX) + access("g", R_OK) + !opendir(".");
    default: {
        char *mapped = mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 0);
        return mapped == MAP_FAILED ? -1 : write(ends[1], mapped, 1);
    }
    }
}

int main(int count, char **words) {
    if (count == 1) return printf("%d\n", CALLS) < 0;
    int mode = access("f", W_OK) ? O_RDONLY : O_RDWR;
    file = open("f", mode), direct = open("f", mode | O_DIRECT), durable = open("f", mode | O_DSYNC);
    // To have read it once does not keep it in the cache.
    while (read(file, page, PAGE) > 0) {}
    OK(pipe(ends));
    // From here on the disk has no work but for the calls.
    sync();
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    sleep(2);
    for (int nth = 1; nth < count; nth++) make_call(atoi(words[nth]));
    pause();
}
