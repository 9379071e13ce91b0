// A folder has two links, and one for each subfolder. The file system under the plain tests may count otherwise.
#include "../check.h"
#include <sys/stat.h>

int main(void) {
    struct stat status;
    OK(mkdir("top", 0755)), OK(mkdir("top/a", 0755)), OK(mkdir("top/b", 0755)), OK(mkdir("top/c", 0755));
    int removed = OK(open("top/c", O_RDONLY));
    OK(symlink("a", "top/link")), OK(rename("top/b", "top/a/b")), OK(rmdir("top/c"));
    for (const char **path = (const char *[]){"top", "top/a", "top/a/b", NULL}; *path; path++)
        OK(stat(*path, &status)), printf("%s %ld\n", *path, status.st_nlink);
    OK(fstat(removed, &status));
    EQ(status.st_nlink, 0);
}
