/* Stands in for the guest kernel. It answers every turn with the same bytes, read from its file "script":
 * the phase to pass, the terms mailbox, and the outbox. The test defines the mailboxes' offsets.
 * If the script's last byte is set, it takes much memory a moment after its turn. */
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { MEMORY_FD = 3, FILES_FD = 7, GUESTS_TURN = 1, TERMS_BYTES = 192, SCRIPT_BYTES = 4096 };

static long call(long number, long a, long b, long c, long d, long e) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return number;
}

void _start(void) {
    volatile char *device = (char *)call(SYS_mmap, 0, OUTBOX + SCRIPT_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, MEMORY_FD);
    long file = call(SYS_openat, FILES_FD, (long)"script", O_RDONLY | O_NOFOLLOW | O_CLOEXEC, 0, 0);
    const char *script = (char *)call(SYS_mmap, 0, SCRIPT_BYTES, PROT_READ, MAP_PRIVATE, file);
    volatile int *phase = (int *)device;
    for (;;) {
        for (int seen; (seen = *phase) != GUESTS_TURN;)
            call(SYS_futex, (long)phase, FUTEX_WAIT, seen, 0, 0);
        for (int at = 0; at < TERMS_BYTES; at++)
            device[TERMS + at] = script[4 + at];
        for (int at = 0; 4 + TERMS_BYTES + at < SCRIPT_BYTES; at++)
            device[OUTBOX + at] = script[4 + TERMS_BYTES + at];
        *phase = *(const int *)script;
        call(SYS_futex, (long)phase, FUTEX_WAKE, 1, 0, 0);
        if (script[SCRIPT_BYTES - 1] && call(SYS_futex, (long)phase, FUTEX_WAIT, 0, (long)(long[]){0, 200000000}, 0) == -ETIMEDOUT)
            call(SYS_mmap, 0, 600 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1);
    }
}
