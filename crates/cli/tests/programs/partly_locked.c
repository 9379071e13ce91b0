// Locks part of a mapped file. After a long sleep, its child writes to the file and lists its own mappings.
#include "../guest/check.h"
#include <sys/mman.h>

#define PAGE 4096

static char text[16 * PAGE];

int main(void) {
    int file = OK(open("/tmp/mapped", O_CREAT | O_RDWR, 0600));
    memset(text, 'x', PAGE);
    for (int page = 0; page < 256; page++) EQ(write(file, text, PAGE), PAGE);
    char *map = OK(mmap(NULL, 256 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    OK(mlock(map + 4 * PAGE, 4 * PAGE));
    return wait_status(CHILD(
        sleep(120);
        EQ(pwrite(file, "y", 1, 5 * PAGE), 1);
        OK(write(1, text, OK(read(OK(open("/proc/self/maps", O_RDONLY)), text, sizeof text))))));
}
