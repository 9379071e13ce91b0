/* Stands in for the guest kernel. It answers every turn with the same bytes, read from its file "script": its phase,
 * the status mailbox, what to write over the window, and the outbox. The test defines the offsets.
 * If the script's last byte is set, it takes much memory a moment after its turn. */
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { MEMORY_FD = 3, PAGE_FD = 4, FILES_FD = 7, STATUS_BYTES = 128, WINDOW_BYTES = 192, SCRIPT_BYTES = 4096 };
enum { WINDOW_AT = 4 + STATUS_BYTES, OUTBOX_AT = WINDOW_AT + WINDOW_BYTES };

static long call(long number, long a, long b, long c, long d, long e) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return number;
}

void _start(void) {
    volatile char *device = (char *)call(SYS_mmap, 0, OUTBOX + SCRIPT_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, MEMORY_FD);
    long file = call(SYS_openat, FILES_FD, (long)"script", O_RDONLY | O_NOFOLLOW | O_CLOEXEC, 0, 0);
    const char *script = (char *)call(SYS_mmap, 0, SCRIPT_BYTES, PROT_READ, MAP_PRIVATE, file);
    volatile char *page = (char *)call(SYS_mmap, 0, BELL + 4, PROT_READ | PROT_WRITE, MAP_SHARED, PAGE_FD);
    volatile int *bell = (int *)(page + BELL), *agents_bell = (int *)(page + AGENT);
    for (int rings = 1;; rings++) {
        while (*bell < rings)
            call(SYS_futex, (long)bell, FUTEX_WAIT, rings - 1, 0, 0);
        *(volatile int *)device = *(const int *)script;
        for (int at = 0; at < STATUS_BYTES; at++)
            device[STATUS + at] = script[4 + at];
        for (int at = 0; at < WINDOW_BYTES; at++)
            page[WINDOW + at] |= script[WINDOW_AT + at];
        for (int at = 0; OUTBOX_AT + at < SCRIPT_BYTES; at++)
            device[OUTBOX + at] = script[OUTBOX_AT + at];
        ++*agents_bell;
        call(SYS_futex, (long)agents_bell, FUTEX_WAKE, 1, 0, 0);
        if (script[SCRIPT_BYTES - 1] && call(SYS_futex, (long)bell, FUTEX_WAIT, rings, (long)(long[]){0, 200000000}, 0) == -ETIMEDOUT)
            call(SYS_mmap, 0, 600 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1);
    }
}
