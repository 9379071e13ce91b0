// A process's memory, as /proc shows it.
#include "check.h"
#include <sys/mman.h>

static char *pages;

static void memory_is_read_and_written_at_its_addresses(void) {
    char path[32], text[8] = "";
    pid_t child = CHILD(while (!((volatile char *)pages)[4096]) sleep_ms(1));
    sprintf(path, "/proc/%d/mem", child);
    int fd = OK(open(path, O_RDWR));
    EQ(pread(fd, text, 5, (off_t)pages), 5);
    CHECK(!strcmp(text, "first"));
    EQ(pread(fd, text, 8, (off_t)pages + 3 * 4096 - 3), 3);
    FAILS(pread(fd, text, 8, (off_t)pages + 3 * 4096), EIO);
    OK(lseek(fd, (off_t)pages + 4096, SEEK_SET));
    EQ(write(fd, "x", 1), 1);
    EQ(wait_status(child), 0);
    EQ(read(fd, text, 1), 0);
}

__attribute__((naked, noipa)) static int answer(void) { __asm__("mov $1, %eax; ret"); }

static void protections_give_way_and_then_hold_again(void) {
    char path[32], byte, *closed = OK(mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    char *shared = OK(mmap(NULL, 4096, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pid_t child = CHILD(while (answer() == 1) sleep_ms(1));
    for (int own = 1; own >= 0; own--) {
        sprintf(path, "/proc/%d/mem", own ? getpid() : child);
        int fd = OK(open(path, O_RDWR));
        EQ(pwrite(fd, "x", 1, (off_t)closed), 1);
        CHECK(pread(fd, &byte, 1, (off_t)closed) == 1 && byte == 'x');
        CHECK(pread(fd, &byte, 1, (off_t)shared) == 1 && byte == 0);
        FAILS(pwrite(fd, "x", 1, (off_t)shared), EIO);
        EQ(pwrite(fd, "\2", 1, (off_t)memchr(answer, 0xb8, 8) + 1), 1);
    }
    EQ(answer(), 2);
    EQ(wait_status(child), 0);
    FAILS(access(closed, F_OK), EFAULT);
    FAILS(syscall(SYS_getcwd, answer, 4096), EFAULT);
}

static void the_page_map_has_what_was_touched(void) {
    uint64_t entries[4];
    int fd = OK(open("/proc/self/pagemap", O_RDONLY));
    EQ(pread(fd, entries, sizeof entries, (off_t)pages / 4096 * 8), sizeof entries);
    for (int page = 0; page < 4; page++) EQ(entries[page] >> 63, page == 0);
    FAILS(read(fd, entries, 3), EINVAL);
}

static void each_mapping_has_its_figures(void) {
    char line[256];
    OK(mlock(pages, 8192));
    FILE *maps = fopen("/proc/self/smaps", "r");
    while (CHECK(fgets(line, sizeof line, maps)), strtoul(line, NULL, 16) != (uintptr_t)pages) {}
    while (CHECK(fgets(line, sizeof line, maps)), strncmp(line, "VmFlags", 7))
        for (const char **name = (const char *[]){"Size:", "Rss:", "Anonymous:", "Swap:", "Locked:", NULL}; *name; name++)
            if (!strncmp(line, *name, strlen(*name))) fputs(line, stdout);
    CHECK(strstr(line, " lo "));
}

int main(void) {
    pages = OK(mmap(NULL, 5 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(munmap(pages + 3 * 4096, 4096));
    strcpy(pages, "first");
    RUN(memory_is_read_and_written_at_its_addresses);
    RUN(the_page_map_has_what_was_touched);
    RUN(each_mapping_has_its_figures);
    RUN(protections_give_way_and_then_hold_again);
}
