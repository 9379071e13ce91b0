// Stands in for the guest kernel, as a guest would that has taken it over. The test writes
// orders at the start of the memory file, and reads the answers there.
#include <linux/futex.h>
#include <linux/sched.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

enum { IDLE, FORK, BOMB, CALL };
struct page { int order, unused; long number, arguments[6], result; char text[]; };
static volatile struct page *const page = (void *)0x10000000;

static long call(long number, long a, long b, long c, long d, long e, long f) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return number;
}

static void map(void) { call(SYS_mmap, (long)page, 8192, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, 3, 0); }
static long spawn(void) { return call(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0, 0); }

static void sleep_for_ever(void) {
    for (int word = 0;;) call(SYS_futex, (long)&word, FUTEX_WAIT_PRIVATE, 0, 0, 0, 0);
}

// Returns whether this is the copy.
static int fork_member(void) {
    static char byte;
    static struct { struct cmsghdr header; int fds[4]; } rights;
    static struct iovec vector = {&byte, 1};
    struct msghdr message = {.msg_iov = &vector, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    call(SYS_recvmsg, 5, (long)&message, 0, 0, 0, 0);
    int copy = spawn() == 0;
    for (int i = 0; i < 4; i++) {
        if (copy) call(SYS_dup3, rights.fds[i], (int[]){3, 8, 4, 5}[i], 0, 0, 0, 0);
        call(SYS_close, rights.fds[i], 0, 0, 0, 0, 0);
    }
    if (copy) map(), call(SYS_sendto, 5, (long)&byte, 1, 0, 0, 0);
    return copy;
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    for (map();;) {
        while (page->order == IDLE) call(SYS_futex, (long)page, FUTEX_WAIT, IDLE, 0, 0, 0);
        volatile long *a = page->arguments;
        long result = 0;
        switch (page->order) {
        case CALL: result = call(page->number, a[0], a[1], a[2], a[3], a[4], a[5]); break;
        case FORK: if (fork_member()) continue; break;
        case BOMB:
            for (long child; result < a[0] && (child = spawn()) >= 0; result++)
                if (child == 0) sleep_for_ever();
            break;
        }
        page->result = result;
        page->order = IDLE;
        call(SYS_futex, (long)page, FUTEX_WAKE, 1, 0, 0, 0);
    }
}
