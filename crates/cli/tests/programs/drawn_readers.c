// Generates code in every kind of mapping, amid random calls that change how the host protects it. Each `rdtsc` must give the guest's time.
#include "../guest/check.h"
#include <sys/mman.h>

#define PAGE 4096
#define BYTES (2 * PAGE)
#define ALL (PROT_READ | PROT_WRITE | PROT_EXEC)

// rdtsc; shl rdx, 32; or rax, rdx; ret, and xor eax, eax; ret
static const char CODES[2][16] = {"\x0f\x31\x48\xc1\xe2\x20\x48\x09\xd0\xc3", "\x31\xc0\xc3"};

static void run(char *code) {
    long long before = now_ns(CLOCK_MONOTONIC), cycles = ((long long (*)(void))code)();
    CHECK(code[0] == CODES[1][0] || (before <= cycles && cycles <= now_ns(CLOCK_MONOTONIC)));
}

static void draw_calls(int fd, int flags) {
    if (fd >= 0) OK(ftruncate(fd, BYTES));
    char *code = OK(mmap(NULL, BYTES, ALL, flags, fd, 0));
    char *view = flags == MAP_SHARED ? OK(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, flags, fd, 0)) : NULL;
    memcpy(code, CODES[1], 16), memcpy(code + PAGE, CODES[1], 16);
    for (int step = 0; step < 12; step++) {
        long at = random() % 2 * PAGE;
        const char *new = CODES[random() % 3 == 0];
        switch (random() % 12) {
        case 0 ... 1: memcpy(code + at, new, 16); break;
        case 2: memcpy((view ?: code) + at, new, 16); break;
        case 3: if (view) OK(pwrite(fd, new, 16, at)); break;
        case 4: OK(mprotect(code, BYTES, random() % 8)), OK(mprotect(code, BYTES, ALL)); break;
        case 5: OK(msync(code, BYTES, MS_SYNC)); break;
        case 6: EQ(wait_status(CHILD(run(code + at), memcpy(code + at, new, 16))), 0); break;
        case 7: {
            void *to = OK(mmap(NULL, BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
            code = OK(mremap(code, BYTES, BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, to));
            break;
        }
        // So many calls lift the trap.
        case 8 ... 9: for (int nth = 0; nth < 20000; nth++) getppid();
        default: run(code + at);
        }
    }
}

int main(int count, char **words) {
    for (int nth = 0; nth < 200; nth++) {
        srandom(atoi(words[1]) * 1000 + nth);
        int flags = nth % 2 ? MAP_SHARED : MAP_PRIVATE;
        pid_t child = CHILD(switch (nth / 2 % 3) {
            case 0: draw_calls(-1, flags | MAP_ANONYMOUS); break;
            case 1: draw_calls(OK(memfd_create("code", 0)), flags); break;
            case 2: draw_calls(OK(open("/code", O_RDWR | O_CREAT | O_TRUNC, 0700)), flags);
        });
        if (wait_status(child)) FAIL("draw %d failed", nth);
    }
}
