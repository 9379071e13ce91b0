// Fills a file through a shared mapping. Given a second name, it renames the file while that is mapped.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **names) {
    int file = open(names[1], O_RDWR | O_CREAT, 0644);
    char *bytes = ftruncate(file, 7) ? MAP_FAILED : mmap(0, 7, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (bytes == MAP_FAILED) return 1;
    // The other members hear of the file before it has its contents.
    usleep(200000);
    memcpy(bytes, "stored\n", 7);
    return count > 2 && rename(names[1], names[2]);
}
