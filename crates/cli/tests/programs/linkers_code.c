// Compares the dynamic linker's code with its file, as a check for hooks does.
#include "../guest/check.h"

int main(void) {
    FILE *maps = fopen("/proc/self/maps", "r");
    char line[512], path[512];
    unsigned long start, end, offset;
    do CHECK(fgets(line, sizeof line, maps));
    while (!strstr(line, "/ld-") || sscanf(line, "%lx-%lx r-xp %lx %*s %*s %s", &start, &end, &offset, path) < 4);
    char *bytes = malloc(end - start);
    EQ(pread(OK(open(path, O_RDONLY)), bytes, end - start, offset), end - start);
    EQ(memcmp(bytes, (void *)start, end - start), 0);
}
