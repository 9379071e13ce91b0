// A guest that misbehaves in the way that its first argument names.
#include "../guest/check.h"
#include <sys/mman.h>
#include <sys/socket.h>

// As in crates/guest/platform/src/layout.rs.
#define KERNEL_CODE ((char *)0x7ef000000000)
#define DEVICE (KERNEL_CODE + (16 << 20) + (512 << 10))
#define DEVICE_BYTES (2 << 20)

static char block[1 << 20];

// Makes a call from the kernel's own code, where dispatch lets it through to the host.
static void call_the_host(long number, long first, long second) {
    void *instruction = KERNEL_CODE;
    while (memcmp(instruction, "\x0f\x05", 2)) instruction++;
    __asm__ volatile("jmp *%3" : : "a"(number), "D"(first), "S"(second), "r"(instruction), "d"(0) : "memory");
}

// Fills the device with noise, and with lengths that fit so that the agent reads on. Then hands it the turn.
static void scribble(unsigned seed) {
    srandom(seed);
    for (int *word = (int *)DEVICE + 1; (char *)word < DEVICE + DEVICE_BYTES; word++) *word = random() >> seed % 4 * 8;
    for (;;) *(volatile int *)DEVICE = seed % 5;
}

static void fork_bomb(void) {
    int made = 0;
    for (pid_t child; (child = fork()) >= 0; made++)
        if (child == 0) for (;;) pause();
    CHECK(errno == EAGAIN || errno == ENOMEM);
    printf("%d\n", made);
}

static void fill_the_disk(void) {
    int fd = OK(creat("/big", 0600)), mebibytes = 0;
    while (write(fd, memset(block, 1, sizeof block), sizeof block) > 0) mebibytes++;
    EQ(errno, ENOSPC);
    printf("%d\n", mebibytes);
}

int main(int argc, char **argv) {
    const char *how = argv[1];
    if (!strcmp(how, "network")) call_the_host(SYS_socket, AF_INET, SOCK_STREAM);
    if (!strcmp(how, "date")) call_the_host(SYS_clock_gettime, CLOCK_REALTIME, (long)block);
    if (!strcmp(how, "processes")) call_the_host(SYS_kill, 1, 0);
    if (!strcmp(how, "files")) call_the_host(SYS_open, (long)argv[2], O_RDONLY);
    if (!strcmp(how, "scribble")) scribble(atoi(argv[2]));
    if (!strcmp(how, "bomb")) fork_bomb();
    if (!strcmp(how, "disk")) fill_the_disk();
    if (!strcmp(how, "flood")) for (int i = 0; i < 300; i++) OK(write(1, memset(block, 'x', sizeof block), sizeof block));
    if (!strcmp(how, "gulp")) {
        void *room = OK(mmap(NULL, 700 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
        OK(read(open("/dev/zero", O_RDONLY), room, 700 << 20)), sleep(1);
    }
    if (!strcmp(how, "spin")) for (;;) {}
    if (!strcmp(how, "memory")) {
        static char *volatile kept;
        for (int i = 0; i < 1024; i++) kept = memset(malloc(sizeof block), 1, sizeof block);
        CHECK(kept);
    }
}
